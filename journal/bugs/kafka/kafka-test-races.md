# The Kafka gateway's tests raced the wall clock

**How it showed.** Three tests each failed once on a crowded machine. All three failed in the first run in which their process was stopped for 2 s every few seconds. More failures came from running the package so, and with up to 700 ms added to the brokers' answers.

**Causes and fixes.** In these the gateway did as it promises, and the test was replaced.

| Test | What it took for granted | What it does now |
|---|---|---|
| All that wait out a probation, such as `TestReaderWithTheOwnersClientIDGetsNoEpoch` | That one fetch of 7 s covers a probation of 6. But time in which the gateway stood still does not count, and only a new fetch ends a probation, so the second waited in vain | It fetches again, as clients do. The length of a probation is tested on a simulated clock |
| `TestKafkaGoReaderOutlastsAnOutageWithNoError` | That no answer in 25 s comes 250 ms late. kafka-go then hangs up, and cannot start again in an outage | Its connections ignore deadlines. `TestFetchInAnOutageWaitsNoLongerThanItAsksTo` fails unless some three answers in a row are in time |
| `TestReadersGetWhatAStoppedGroupHasNotCommitted` | Probably that a new connection gets an event from the cluster in 500 ms. It failed once, and not again with more logging | Each new connection waits longer |
| `TestAProducerThatMayNotReadIsNotToldOfALossByARecoveryThatLostNothing` | That the gateway has heard of a record once another client can read it. If not, [it reports a loss](kafka-late-proof.md) | It waits for a later record of the same session |
| Those that end in `KeepsEveryPromise` | That the consumers keep up. If their lanes were late, the stall rules held the gateway's member back, and one of them had no lane for as long as the test waited | The group's stall age is an hour, so no stuck lane is rescued either |
| `TestKafkaGoWithOneClientIDKeepsEveryPromise` | Also that the cluster answers within a second. Otherwise kafka-go hangs up on the first fetch of each connection | Its connections ignore deadlines |
| Those in which a recovery keeps records that were stored just before the backup | That the recovery proves its last two kept blocks. If not, the gateway [reports a loss](kafka-replaced-block.md). Two such tests failed in 7 of 20 runs on a crowded machine | Two more blocks are decided before the backup |

These races were found by reading, and were not seen to fail. One short fetch was taken to note a seek, which it does only while the gateway has a lease. A lane's end was to be known in 500 ms, a join to take under 3 s, and a restart under the 1.4 s after which kafka-go gives its program an error.

**What the new forms missed.** A second model planted faults in the gateway, and added a test for each that passed.

| The fault | The test that catches it |
|---|---|
| In an outage, a fetch of lanes that a consumer holds waits a second too long | `TestNoFetchWaitsForEndsLongerThanItAsksTo` |
| Each lane of a commit waits a second for the last | `TestLanesOfOneCommitDoNotWaitForEachOther` |
| What was served is dated by a block that a recovery may decide again | `TestGatewayDatesWhatItServedByABlockThatNoRecoveryWouldDecideAgain` |

`TestLaneThatAConsumerStallsGoesToAnotherMemberFromItsCommit` puts the gateway under the stall rules again, and `TestOneFetchAtTheLanesEndIsASeek` asks that a single fetch can be enough.

**A race in the product.** `Serve` closed its listener in the background, and Go's `Accept` can fail before `Close` has freed the port. So a gateway that was started again in the same process could find its port in use. `Serve` now waits for that, and `TestServeReturnsOnlyOnceItsPortIsFree` fails if it does not. This too was found by reading.

**Found by** a model that paused and slowed the tests.
