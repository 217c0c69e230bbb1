# What the long checks showed under the sixth rules

The fifth release's final code had no whole run of these checks. All were run at `a9b1581c`, on 32 cores that other work kept at a load average of over 100.

| Check | Result |
|---|---|
| `tallylab sim --seeds 5000 --from 73000001` | No seed failed |
| 52 fuzzers, for 30 s each on two cores | None failed |
| 201 planted bugs | 197 were caught. Two [had wrong entries](planted-bug-had-wrong-seeds.md), and two [were hidden by a second guard](planted-bug-behind-a-second-guard.md). All four are caught now |
| 44 fault scenarios at 5,000 events/s | 42 passed. `crowd-without-quorum` lost 13 healthy workers' lanes, which is counted with [the open bug of full processors](../groups/events-that-never-arrive.md#when-its-sources-are-short-of-processors). On 32 idle cores at `acf03721` it passed three runs of three, where the fifth release lost 110 lanes. In `slow-leaders`, twice, the first slow leader was never replaced, so the second could not lie. It passed at `8fb694f1`, at a load average of about 30 |
| The real-time packages' tests on two cores | One test failed, `TestSitesDelayEveryEventAndOutliveTheSilenceOfOne`, while a scenario shared those cores. It passed five times once they were free, as in [earlier cases](starved-lab-tests.md) |

Three of the planted bugs and the `wipe` scenario had to be run again, because the model that ran them deleted their files while they ran.

The tests of the Java client did not run, since the machine could not fetch that client.

**Found by** the model that ran the long checks.
