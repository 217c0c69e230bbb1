# Which known issues are limits

The README listed as bugs some things that no design avoids. They moved to [the guarantees](../../docs/guarantees.md#what-no-design-can-promise), each with an argument and a bound. A model that wrote neither then asked three questions of each. Is it truly impossible, is the bound true, and does a test hold it?

## Arguments that hold

| Limit | Remarks | Tests of the bound |
|---|---|---|
| A rolled-back machine | Two quorums share n-2f brokers, and the table's rows follow. Only a counter that no snapshot takes back would help | `TestFewerLiarsAndOldDisksThanTwoQuorumsShareForkNothing`. `TestOneMoreOldDiskCanForkTheLog` shows that it is tight |
| An unseen change of keys | It holds as long as a new client must read from f+1 brokers | `TestAClientNeverAgainTrustsAKeyThatItSawReplaced`, `TestAClientThatCanKeepNoFileTakesNoEventFromReplacedKeys` |
| A revoked reader's earlier events | The bound said too much. A send that was encrypted before its producer heard of the change is turned back, but its copy stays on the disks under the old key. The row now says so | The script `topic-keys` |
| UTF-16 | | `TestUTF16ThatReadsAsOtherTextIsStoredByteForByte` |
| A Kafka retry after a day | | `TestAWriterIsKeptForADayAfterItsLastBatch`, `TestAFullMemberDropsOnlyTheWritersThatHaveBeenIdleLongest` |
| A twin that opens an epoch | One of the two runs must get the wrong answer, and a refusal is the one that is told | `TestANewEpochIsRefusedOnlyATwinOfOneOfFiveRecordsToTheMillisecond` |
| A slow poll | The first argument, that no answer makes a client commit sooner, overlooked smaller answers. Another checker replaced it: one record can take that long | `TestSlowPollCostsALaneOnlyPastTheStallAgeAndACommitOnlyPastTheHandoffDeadline` |
| One caller | | `TestCommitNeverPassesWhatWasSentToItsCaller` |
| A flooded lane | The wide flood had neither a bound nor a test, and now has both | `TestALastingFloodMovesItsLaneAtMostOnceInEightStallAges`, `TestAWideFloodHoldsNoMemberBackForOverAMinuteAfterItsBacklog` |
| A starved worker | Only one of the two tests looked for its lanes' return. Both do now | `TestAWorkerThatIsShortOfProcessorsCostsNoEventAndNoOtherWorkerALane`, `TestAWorkerThatGetsNoEventsLosesOnlyItsLanesAndNoEvent` |
| Slow calls | | `TestSlowCallsHoldAtMost64MiB` |
| One event beyond a size | | `TestATopicKeepsAtMostOneEventBeyondItsSize` |
| A folder of the first three releases | The facts were never written down | `TestAHarmlessHistoryMarksOnlyAFolderWithoutAnAnchorAndOnlyOnce` |

## Arguments that hold, with figures that are ours

| Limit | What no design avoids | What we chose | Test |
|---|---|---|---|
| A flood of handshakes | Some rate of strangers outruns any check that a server makes | A proof in the first packet would raise that rate, but TLS has no place for it | `TestHellosThatKeepEveryPlaceTakenCrowdOutNoNewHost` |
| A silent proxy | A dead link looks like a full one for some time | 10 s and 35 s come from how seldom signs of life are sent. [A second connection](../bugs/brokers/silent-proxy.md) could tell sooner | `TestBothEndsNoticeAMiddleboxThatPassesNothing`, which allows 11 s and 37 s, so the row says "about" |

## The argument that failed

"A burst can stop appends on small disks" rested on events being stored before they are ordered. But no two runs look alike here, since a broker knows its free room and all that it has granted. One that granted no more than it could later free would slow a burst, and not stop for good. Its bound was false too, since [a vote for a smaller size](../bugs/disks/vote-frees-too-little.md) failed to free the disks in 4 of 24 timings. So it is an open bug, which loses nothing. `TestDisksOfTheSizeThatTheManualAsksForOutlastBursts` shows that the sizing page avoids it.

## Two things that are not on the page

- A limited certificate cannot open what its topic got before it had a key. That is a cost of [the design](topic-keys.md#what-remains), and not impossible. `cert reading-keys` used to say that such a holder "misses no event", which was false on real processes. It now names those topics.
- [A group whose start an earlier release moved](../bugs/groups/group-start-moved.md), and which a worker joined under rules 1 to 3, is refused only while its ledger is whole and has no commit. That check had been deleted with its test, and is back. Past that no state tells its first offset from a commit, so the changelog has a step for it.
