# A lane's end comes from a quorum's answers, and takes no block

## The problem

sarama asks for each new lane's end and then its start, one question at a time. A true answer took an ordered request, and at one block each, 512 lanes took 27 s on a busy machine. So such questions [shared an answer for up to a second](../bugs/kafka/shared-lane-end.md), and a program that asked in the same way got ends from before its own appends.

## Options

| Option | Verdict |
|---|---|
| An ordered request for each question | 512 took 4.4 s with four idle brokers on one machine. sarama asks twice as many, and the stall age is 5 s |
| Show sarama many brokers, so that its questions come side by side | On paper: its producers would be spread over as many connections |
| Ask every broker for its last executed block | On paper: an acknowledgement has only one sure honest signer, so all must answer |
| **Ask a quorum, each of which first executes what it has accepted** | Chosen |

## Why it is safe

An acknowledged append is in a block that a quorum accepted, so any quorum has an honest broker that accepted it before the question came. That broker's answer covers it. So the highest end among any quorum's answers is not too low, and an end that f+1 brokers have reached is not too high. With all 3f+1 answers the two bounds meet. With fewer, the client asks once more, since the laggards soon have the same blocks.

A broker answers only while it votes, and after a start assumes that it accepted as many blocks as can be in flight. An answer counts only if it has the client's era and version, so no quorum of former voters can answer after their last block.

After 25 ms the gateway makes an ordered request too, and takes whichever comes first. So liars and brokers of the sixth release cost that much at most.

## Figures

Four brokers, a gateway and a plain socket shared three cores, in one run each. The topic had 512 lanes, and the times are for 512 questions in a row.

| Condition | An ordered request each | A quorum's answers |
|---|---|---|
| Idle | 4.41 s | 0.15 s |
| 2,000 events a second | 4.40 s | 0.22 s |
| That, with a broker killed | Not run | 0.19 s |

None of 1,024 questions about a lane that had just had an acknowledgement missed it.

## Cost

Across sites, each question takes a round trip to a quorum, where sarama's had shared answers. On paper, at 70 ms it starts on about 35 lanes within the default stall age. Fetches still use ordered requests, so that a reader which keeps fetching cannot ask every broker thousands of times a second.

## Tests

`TestEndsThatAConsumerAsksOfManyNewLanesInTurnCoverWhatWasJustAcknowledged` took over the two marked tests, for sarama and for a client with no name. `TestEachQuestionAboutAnEndOutsideGroupsIsPutToTheCluster` counted blocks, and gave way to `TestQuestionsAboutEndsTakeNoBlockAndCoverWhatWasJustAcknowledged` and `TestNoEndIsGivenWithoutAQuorum`. The argument's three steps have `TestAQuorumOwnUpToEachBlockOnceAnyoneHasDecidedIt`, `TestRangesNeedAQuorumThatHasExecutedWhatItAccepted` and `TestASettledEndCoversWhatWasAcknowledgedAndExists`.

`TestConsumersQuestionsAboutItsNewLanesShareAnswersAndWaitForNoFetch` became `TestConsumersQuestionsAboutItsNewLanesWaitForNoBlockAndNoFetch`.

## Review

An independent reviewer (a model) read the argument against the code, and found no way to a stale or false end. But each member could have 64 questions of any size wait for a block, which came to 64 MiB where its other queries may take 8. They are now bounded by their size. `TestQuestionsThatWaitForABlockTakeNoMoreRoomThanOthers` failed before.
