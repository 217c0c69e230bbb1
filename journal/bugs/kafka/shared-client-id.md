# A consumer committed past events that only another program had fetched

**Closed** by [serving each connection from the committed offset](../../decisions/kafka-one-connection.md). The rules about leaps are gone. One case is [a limit](#an-argument-that-no-fix-can-exist).

| Deleted test | Its case in `TestNoReaderOfItsCallerLetsAConsumerLeap` |
|---|---|
| `TestAReaderOfItsCallerDoesNotFillTheGapThatAConsumerLeapt` | "it comes later" |
| `TestAReaderOfItsCallerThatCameFirstDoesNotFillTheGapThatAConsumerLeaps` | "it came first" |
| `TestAReadersLastAnswerDoesNotFillTheGapThatAConsumerOfItsCallerLeaps` | "it stopped there", and "it got all in one answer", which had been left out for a while |
| `TestAReaderThatGoesOnTailingDoesNotFillTheGapThatANewConnectionLeaps` | "it goes on tailing" |

The decision names the successors of the other tests below. Up to the argument, the rest of this file is from before that change.

An independent reviewer of the journal (a model) found it. An independent tester of clients (a model) found its sibling with certificates.

**How it showed.** A consumer began at offset 100 by mistake, and someone read the topic with kcat. Both had librdkafka's default client id, so the commit of 101 passed. So it did for two certificates with one subject and other alternative names.

**The cause.** A fetch counts for every consumer of its [caller](../../decisions/kafka-callers.md), and default settings gave many programs one caller.

**The fix.** A caller now includes all of a certificate's names and, with a library's default client id, the process that has the client's socket. Where the gateway cannot see that, it refuses the consumer. Within one caller, a connection that fetches from beyond a gap makes others' later fetches of the gap count for nothing, at the first commit from beyond it.

**What the first attempt missed.** A tester (a model) showed that going by the process for every id stopped all commits behind a proxy that forks. It also showed the skip again through a proxy of one process, and within one program, which led to the rule about gaps.

**Options that lost, on paper.** A certificate's key can change between a consumer's connections, and its fetches would then never count. Crediting each connection by itself would rebalance at every reconnection. Doubting every commit beside a connection that began further on would let one tailing reader stall a group.

**Tests.** Those of `caller_test.go` failed before, and the testers' scripts pass.

**Cost.** Consumers on other machines must set `client.id`. A reader that starts ahead of a consumer of its own caller makes the lane start again once. A connection that reads under a default id costs one search of `/proc`, or one run of `lsof` on other systems.

**A reader that came first** still covered the leap, as a tester (a model) showed on real processes. A connection now also leaps if it begins outside the last answer of each of its caller's connections, which is where a client goes on after one has broken. At first only an answer's two ends counted, and a tester (a model) showed that kafka-go goes on from its middle. `TestAConsumerGoesOnFromAmidAnAnswerThatBrokeOff` checks that. `TestAReaderOfItsCallerThatCameFirstDoesNotFillTheGapThatAConsumerLeaps` failed before, and the script passes.

**A leap into a reader's last answer** still passed. A connection now takes another's place only if it was opened after that one's last fetch, and that one fetches no more. `TestAReadersLastAnswerDoesNotFillTheGapThatAConsumerOfItsCallerLeaps` and `TestAReaderThatGoesOnTailingDoesNotFillTheGapThatANewConnectionLeaps` failed before. A client that moved its fetches to an older connection would have one commit refused, but none of the tested ones does that. `TestFetchesCountOnAnyConnectionAndThroughAnEagerRebalance` was marked for it.

**A bug in the rule about leaps.** librdkafka's `pause` drops what it has read ahead. If it then went on from there on a new connection, a sound commit was refused, as a tester (a model) showed. A commit that only one connection can have led to now shows that to be the consumer's own, and its successor may begin anywhere that it has been. `TestAConsumerThatHasCommittedMayGoBackOnANewConnection` failed before. Until such a commit its requests are those of a leap, and a repeat is better than a skip. `TestAConsumerThatGoesBackOnANewConnectionHasNoCommitRefused` was marked for that.

**What those rules left open.** A reader of the consumer's own caller still counted for it if it stopped before the consumer dialled, and the consumer began within its last answer. So it did if it fetched the gap again after the refusal, or if the consumer committed without fetching. Only the last remains, and `TestAReaderInAConsumersOwnProgramWithItsClientIDLetsItSkipNothing` is marked as a limit for it.

## An argument that no fix can exist

One kafka-go program has one client id. In history S its consumer joins, fetches a lane and commits. In history K the consumer joins and commits, and a plain reader in the same process makes the fetches. kafka-go uses the same code for both fetches, on a connection that it dials from the first address, and hands it only a partition and an offset. So the gateway gets the same bytes from the same process, and nothing that it tells the member can come back in a fetch.

Accepting the commit lets K skip. Refusing it, or waiting, keeps S from ever committing, since both histories can repeat. Withholding the events starves S. A client id for each reader is the only difference that a program can show.

An independent reviewer (a model) broke this for a leap into a reader's last answer: on paper, counting every new connection that begins past the committed offset as a leap would stop that skip, at the cost of a refused commit after a reconnection. That skip has since been stopped. An independent reviewer (a model) tried tagging the member's fetches by port, leader epoch, topic name and offset for a consumer that commits without fetching, and found no fix.
