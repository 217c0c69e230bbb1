# The checks that changed since the sixth release

A model that did not write them read the hunks of tests, from `00f8e015` to `5074838b`, that remove or change a condition, a limit or a mark. A script picked those out by their words, so a change that only moves a workload may have been missed. Of 3,064 tests, 69 are gone or renamed, and the journal names each.

Most changes follow a new name, the seventh rules' number, or a stricter check. These ask for less than they did, each by a decision that has its own entry.

| Test | What it now allows | Why |
|---|---|---|
| `TestHonestTroubleIsNotPunished` and three others of stalls | A lane that is flooded, or whose call hangs, moves up to f+1 times after one stall age each. Before, it waited much longer, and moved once or never | [One clock for each late lane](../../decisions/offered-stalls.md) |
| `TestAReaderThatIsBehindGetsAllAndKeepsNothingInMemory` | Six reads of the disk, where there were none | [The cache's rule went](../../decisions/sweeping-from-memory.md) |
| `TestABusyProducersResultsShareProofs` | One more proof | The first and last results may go alone |
| `TestAnOutsiderWithManyAddressesLeavesHalfTheProcessors` | 1 ms more on under four processors | To wait for a stranger's signature would take 10 ms, so it still tells the two apart |
| `TestKcatStoresWhatItIsGivenAfterAnOutageOfASlowCluster` | It is marked as failing only in some runs | [It is open](../kafka/kcat-after-outage.md) |
| About twenty marked tests | `known.Limit` in place of `known.Bug`. They still fail | [The guarantees](../../../docs/guarantees.md#what-no-design-can-promise) now state those limits |

The transactions' simulation lets a committed transaction be missing only if it came before a recovery that gave up history, which is what such a recovery means.

## From `5074838b` to `eba79144`

Another model that wrote none of it read the changes to the product's logic and to existing tests. No test's name is gone. A script compared the bodies of those that moved to `internal/apitest`, `lineio` and `batchsize`, and only names and the calls of rigs differ. CI runs them as before, and all 221 planted bugs still find their lines and their tests.

| Test | What it now allows | Why |
|---|---|---|
| `TestAppendsGiveWayToDeliveryUnderALastingOverload` | Dips in delivery, and lanes that move for load. For a time it let lanes stall too | [They are open](../../decisions/awaited-history.md). It gained a floor for the peak rate |
| `TestDeliveryIsSteadyUnderALastingOverload` | It may pass or fail, so nothing in CI bounds those dips | Any change picks other seeds |
| The audit's `fewest-moves` | A worker may be short while most of its member's lanes are late | [The manual's rule](late-member-left-short.md) |
| `TestALaneIsTakenSoonAfterItsEventsAreOfferedAgain` and one other | Brokers must say that their debts are paid. A new test allows 4 s more for those that go quiet | [Overloaded brokers go quiet](../groups/debts-that-did-not-count.md) |
| Eight scripts, and the manual's questions about health | An answer or a line of a log may come late. Where a script demanded an exit code of 1, it still does each time | A busy machine makes links late |

`lost-step` appends more filler, so that its extracts are sure to be made.

It found two faults, which no release had.

| Fault | Fix | Test, which failed before |
|---|---|---|
| If the file of S3 keys was a named pipe, every request hung as it opened that again | Only a regular file is read again | `TestS3KeysFromANamedPipeAreReadOnlyOnce` |
| The console's command for a key left backslashes within its quotes. In fish, a key from a stranger's link could so run a command when it was pasted | They go outside the quotes | `TestAKeyLeadsToItsLaneAndItsTraceInABrowser` |

It missed [a third](../archives/store-not-told-of-archive.md), in the change that brought the first. By reading alone, it found no way for f liars to keep a leader or to force changes without end, and none to prolong a debt at will. A statement of debts is executed only once. A hostile leader could put an older one last, which would then count for 6 s in place of 2.
