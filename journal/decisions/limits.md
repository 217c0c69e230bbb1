# Which known issues are limits

The README listed as bugs some things that no design avoids. They moved to [the guarantees](../../docs/guarantees.md#what-no-design-can-promise), each with a bound, and the argument below. A model that wrote neither then asked three questions of each. Is it truly impossible, is the bound true, and does a test hold it?

## The arguments

In each case, the harmless run and the harmful one look the same to whoever must decide.

| Limit | Why |
|---|---|
| A machine that is rolled back may vote twice | A broker that has only restarted beside f silent ones has the same disks and messages, and must vote |
| A client that has never seen a change of keys can be misled by a thief of f+1 replaced ones | The thief cuts it off from the other brokers, and sends exactly what the old brokers would |
| A revoked reader can open the private events that were sent before their producer heard of the new keys, if it gets a copy | Nothing makes it forget a key, and stored events never change |
| `produce` appends UTF-16 with no byte-order mark, if it has few ASCII characters and either has no line ending or is also valid UTF-8 | The same bytes are sound text of another kind |
| A Kafka producer's retry is stored again once the producer has been idle for a day, or for 15 minutes if its member's 131,072 pairs of producer and partition are all taken | Kafka's protocol never says that a producer has gone, so either memory grows for ever or a late retry looks like a new batch. Kafka forgets after a day too |
| A Kafka batch that opens an epoch is refused if it has a twin, to the millisecond, of the last record of one of its partition's last five batches | librdkafka sends just that after some records have expired, and it would be stored twice |
| A Kafka consumer that commits only between polls can lose its lanes, and have records repeated, if a poll's records take long | It sends the same requests as an owner that stalls on purpose. Smaller answers cannot prevent it, since one record can take that long |
| Kafka programs with one certificate, host and client id count as one caller. So a consumer can commit past events that another fetched, and a reader that goes on in a consumer's lanes can get ends that are a second old | A fetch names no consumer |
| A lane that is flooded for long moves, though its owner is honest, and a wide flood can have an honest member held back | A hostile owner can pad its own lanes and then hold them back, with the same offsets |
| A worker that is very short of processors, or gets no events from its sources, can lose lanes | Its offsets are those of an owner that stalls on purpose |
| Once slow handler calls hold 32 MiB of large events, 32 more such calls stop that worker's other lanes with large events | A call keeps its events, so either memory grows or lanes wait |
| Each topic can keep one event beyond its size | An event is removed only as a whole |
| An outsider with many networks and thousands of handshakes a second can delay a new host's first connection | Nothing tells an honest handshake from the others until it ends |
| A connection through a proxy that passes nothing on lasts about 10 s, or 35 s if it is idle | For the first seconds, such a proxy looks like a full link, and to hang up on that would cost lanes |
| A folder that one of the first three releases wrote last may be marked though it is sound, or pass unmarked after a restore | Those releases kept no record outside the folder, so a hard link, a new owner or an old restore leaves the same files as a fresh restore, and a snapshot leaves the same as none |

## Arguments that hold

| Limit | Remarks | Tests of the bound |
|---|---|---|
| A rolled-back machine | Two quorums share n-2f brokers, and the table's rows follow. Only a counter that no snapshot takes back would help | `TestFewerLiarsAndOldDisksThanTwoQuorumsShareForkNothing`. `TestOneMoreOldDiskCanForkTheLog` shows that it is tight |
| An unseen change of keys | It holds as long as a new client must read from f+1 brokers | `TestAClientNeverAgainTrustsAKeyThatItSawReplaced`, `TestAClientThatCanKeepNoFileTakesNoEventFromReplacedKeys` |
| A revoked reader's earlier events | The bound said too much. A send that was encrypted before its producer heard of the change is turned back, but its copy stays on the disks under the old key. The row now says so | The script `topic-keys` |
| UTF-16 | | `TestUTF16ThatReadsAsOtherTextIsStoredByteForByte` |
| A Kafka retry after a day | | `TestAWriterIsKeptForADayAfterItsLastBatch`, `TestAFullMemberDropsOnlyTheWritersThatHaveBeenIdleLongest` |
| A twin that opens an epoch | One of the two runs must get the wrong answer, and a refusal is the one that is told | `TestANewEpochIsRefusedOnlyATwinOfOneOfFiveRecordsToTheMillisecond` |
| A slow poll | The first argument, that no answer makes a client commit sooner, overlooked smaller answers. Another checker replaced it: one record can take that long | `TestSlowPollCostsALaneAndItsCommitOnlyPastTheStallAge` |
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

"A burst can stop appends on small disks" rested on events being stored before they are ordered. But no two runs look alike here, since a broker knows its free room and all that it has granted. One that granted no more than it could later free would slow a burst, and not stop for good. Its bound was false too, since [a vote for a smaller size](../bugs/disks/vote-frees-too-little.md) failed to free the disks in 4 of 24 timings. So it was a bug, which lost nothing, and has [since been fixed](../bugs/disks/vote-frees-too-little.md#the-fix). `TestDisksOfTheSizeThatTheManualAsksForOutlastBursts` shows that the sizing page avoids it.

## Two things that are not on the page

- A limited certificate cannot open what its topic got before it had a key. That is a cost of [the design](topic-keys.md#what-remains), and not impossible. `cert reading-keys` used to say that such a holder "misses no event", which was false on real processes. It now names those topics.
- [A group whose start an earlier release moved](../bugs/groups/group-start-moved.md), and which a worker joined under rules 1 to 3, is refused only while its ledger is whole and has no commit. That check had been deleted with its test, and is back. Past that no state tells its first offset from a commit, so the changelog has a step for it.

## A second list

The README still called bugs some things that are outside the assumptions, or that are true answers. A list of open bugs that can never be empty tells a reader nothing, so each was tried again. The test was whether any design avoids it inside the stated assumptions, without refusing the harmless run too. Their marked tests now start with `known.Limit`, and CI still expects each to fail, so a limit that is lifted will be noticed. To delete them would have lost the scenarios.

| Moved to the limits | What was tried against it |
|---|---|
| A machine that is rolled back unnoticed, beside f liars | If every restart needed a quorum's leave, no cluster could return from a power loss, and a snapshot with memory is no restart. A counter outside the machine would do, but that is one more thing that must not go back. A broker that forgets its votes is one more fault than f |
| Every copy of a chapter's index is damaged alike | Only the index says which batches were appended, and in what order. Parity would raise the number of bits, and the same damage to the parity would lose it again |
| A recovery from an old backup loses the revocations of members that do not sign | No disk that is left has them. To wait for every member lets a hostile one prevent the recovery. To shut out all who did not sign would work, but would stop every participant, though most revoked nothing |
| A client that missed a change of keys is misled | It takes f+1 keys that are stolen or hostile. Beside honest brokers that missed the change too, the client sees what it would in a cluster that never had one |
| A revoked reader opens a send whose producer had yet to hear | The revocation can be ordered just after any question that the producer asks. Shares of each key at f+1 brokers would close it, but then no reader could open an event with its own key, as archives and exports need |
| The thief of sixteen admin keys keeps out an admin that is no newer | Keys are assumed to be secret, and brokers cannot tell the thief's from the member's. Any number of places only moves the sixteen |
| What releases before the sixth did | Every broker must replay their blocks to the same root, and their programs cannot be changed |

These are true answers or documented behaviour, and moved to their subjects' pages: dates within a second across sites, what a proof discloses and that it never claims that no commit exists, a copy of a running folder, unmarked UTF-16, an allowance that holds at each relay, unknown outcomes after a long cut, and a recovery that keeps a newcomer or puts the fifth rules in force.

Two arguments broke, so both stay among the known issues. Neither loses data inside the fault model.

| Claimed limit | Why it is none |
|---|---|
| A new bundle whose every copy is damaged in its first 12 bytes has nothing to be mended from | Its own bytes are sound on every disk, and a decided block has its hash. A search for frames with nearly the right tag would find it |
| An expired reader opens later events, since nothing makes it forget a key | It needs to forget none. A member could publish a key for each period ahead, and give a holder only those up to its expiry |

## Bounds that hold despite open bugs

A worker's slow calls hold at most 64 MiB, and its other lanes of large events stop only once 32 MiB and then 32 more such calls are held. A flood of handshakes does not affect hosts that have connected before. A worker that is very short of processors, or gets no events, skips none, and gets lanes again when it is well. A refused first batch of a Kafka producer's new epoch is not stored, and records with unique ids never meet that refusal if the gateway can read or remember the last five batches.

## The limits of Kafka's clients, one by one

The manual sums these up in fewer rows. Each has its reason here.

| Limit | What still holds |
|---|---|
| After a split that moves all its keys, a KafkaJS send is refused if it equals that producer's last one before the split | The program is told, and nothing is stored twice. A new producer can send it |
| A KafkaJS send fails if it was stored and its answer was lost. Its retry has the same bytes as the program's next, equal payment | The program is told that the outcome is unknown. Nothing is stored twice, and nothing is acknowledged unless it is stored |
| A Kafka record is stored twice if it is sent again under a new producer id, or in a new epoch from over five batches back. The resend equals a second payment, and a sixth batch tells any Kafka broker that the first was answered | Under one id, a retry of any of a partition's last five batches is stored once. An id in each payment lets consumers pass over the rest |
| A Kafka producer is forgotten after an idle day, or 15 minutes if its member is at [the limit on pairs](../../docs/kafka.md#limits), since the protocol never says that one has gone | A later retry is refused. It passes for a new batch only if its program dated it ahead, to within seven minutes of that retry |
| With `acks=0`, a Kafka client's records can be reordered, and it is told of no refusal. It reports success before any gateway has read the request | The gateway logs and counts each refusal, and goes on to store that client's other records |
| A Kafka consumer that commits an offset with no event in hand, as after a seek, can pass events that only a reader with [its client id](../../docs/kafka.md#client-ids) was sent. A fetch names no consumer, so its requests are those of one that reconnected | It is never sent an event beyond such a gap until it has committed that. A client id for each program prevents it, and [the recipe](../../docs/kafka.md#settling-each-payment-once) for a shared database settles nothing past a gap |
| A Kafka consumer that commits only between slow polls can lose lanes, and have records repeated. An owner that stalls on purpose sends the same requests | No event is skipped. One that keeps up and [commits in time](../../docs/kafka.md#groups) keeps its lanes, and hands them over with its commit |
| [Some Kafka clients](../../docs/kafka.md#defects-of-clients) drop, repeat or commit records by their own fault, and no request shows that | The log has what the gateway acknowledged, and the gateway sends what the log has |
