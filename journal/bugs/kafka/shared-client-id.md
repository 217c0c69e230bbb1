# A consumer committed past events that only another program had fetched

**Closed** by [serving each connection from the committed offset](../../decisions/kafka-one-connection.md). The rules about leaps, and their tests, are gone.

This is row K3 of the list of known faults. An independent reviewer of the journal (a model) found it. An independent tester of clients (a model) found its sibling with certificates.

**How it showed.** A consumer began at offset 100 by mistake, and someone read the topic with kcat. Both had librdkafka's default client id, so the commit of 101 passed. So it did for two certificates with one subject and other alternative names.

**The cause.** A fetch counts for every consumer of its [caller](../../decisions/kafka-callers.md), and default settings gave many programs one caller.

**The fix.** A caller now includes all of a certificate's names and, with a library's default client id, the process that has the client's socket. Where the gateway cannot see that, it refuses the consumer. Within one caller, a connection that fetches from beyond a gap makes others' later fetches of the gap count for nothing, at the first commit from beyond it.

**What the first attempt missed.** A tester (a model) showed that going by the process for every id stopped all commits behind a proxy that forks. It also showed the skip again through a proxy of one process, and within one program, which led to the rule about gaps.

**Options that lost, on paper.** A certificate's key can change between a consumer's connections, and its fetches would then never count. Crediting each connection by itself would rebalance at every reconnection. Doubting every commit beside a connection that began further on would let one tailing reader stall a group.

**Tests.** Those of `caller_test.go` failed before, and the testers' scripts pass.

**Cost.** Consumers on other machines must set `client.id`. A reader that starts ahead of a consumer of its own caller makes the lane start again once. A connection that reads under a default id costs one search of `/proc`, or one run of `lsof` on other systems.

**A reader that came first** still covered the leap, as a tester (a model) showed on real processes. A connection now also leaps if it begins outside the last answer of each of its caller's connections, which is where a client goes on after one has broken. At first only an answer's two ends counted, and a tester (a model) showed that kafka-go goes on from its middle. `TestAConsumerGoesOnFromAmidAnAnswerThatBrokeOff` checks that. `TestAReaderOfItsCallerThatCameFirstDoesNotFillTheGapThatAConsumerLeaps` failed before, and the script passes.

**A leap into a reader's last answer** still passed. A connection now takes another's place only if it was opened after that one's last fetch, and that one fetches no more. `TestAReadersLastAnswerDoesNotFillTheGapThatAConsumerOfItsCallerLeaps` and `TestAReaderThatGoesOnTailingDoesNotFillTheGapThatANewConnectionLeaps` failed before. A client that moved its fetches to an older connection would have one commit refused, but none of the tested ones does that. `TestFetchesCountOnAnyConnectionAndThroughAnEagerRebalance` is marked for it.

**A bug in the rule about leaps.** librdkafka's `pause` drops what it has read ahead. If it then went on from there on a new connection, a sound commit was refused, as a tester (a model) showed. A commit that only one connection can have led to now shows that to be the consumer's own, and its successor may begin anywhere that it has been. `TestAConsumerThatHasCommittedMayGoBackOnANewConnection` failed before. Until such a commit its requests are those of a leap, and a repeat is better than a skip. `TestAConsumerThatGoesBackOnANewConnectionHasNoCommitRefused` is marked for that.

**What is open.** A reader of the consumer's own caller still counts for it if it stops before the consumer dials, and the consumer begins within its last answer, or if it fetches the gap again after the refusal, or if the consumer commits without fetching. `TestAReaderInAConsumersOwnProgramWithItsClientIDLetsItSkipNothing` is marked.

## An argument that no fix can exist

One kafka-go program has one client id. In history S its consumer joins, fetches a lane and commits. In history K the consumer joins and commits, and a plain reader in the same process makes the fetches. kafka-go uses the same code for both fetches, on a connection that it dials from the first address, and hands it only a partition and an offset. So the gateway gets the same bytes from the same process, and nothing that it tells the member can come back in a fetch.

Accepting the commit lets K skip. Refusing it, or waiting, keeps S from ever committing, since both histories can repeat. Withholding the events starves S. A client id for each reader is the only difference that a program can show.

An independent reviewer (a model) broke this for a leap into a reader's last answer: on paper, counting every new connection that begins past the committed offset as a leap would stop that skip, at the cost of a refused commit after a reconnection. So it is open. An independent reviewer (a model) tried tagging the member's fetches by port, leader epoch, topic name and offset for a consumer that commits without fetching, and found no fix.
