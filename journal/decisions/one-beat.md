# One beat for the whole cluster

Latencies are p50 / p99 in ms, and costs are core-µs an event of all processes. Unless said, each figure is one run of 7 to 9 s on a 32-core virtual machine, in turn with the commit before the beat. Like runs differ by about 4% while under a core is stolen, and by far more otherwise.

## The problem

An event waited three times: for its batch, its bundle and its block. [A relay's own beat](beats.md) had joined the first two. At 100,000 events/s on one machine the mean event still waited 14 ms for its batch and 19 for its block, and two thirds of the cost went with the number of batches, bundles and blocks. On 268 machines at 400,000/s the waits were 3.6 and 11.8 ms.

A prototype took one fixed beat from the calendar. It saved 10%, and 26% with stores, but fell behind at 150,000/s, and waited over a beat for any missing stream.

## The design

| Part | Rule | Why no f members can spoil it |
|---|---|---|
| Clock | Pongs carry a common clock. Each broker drops the f highest and lowest, and takes the midpoint | The result lies between honest clocks, and each round halves their spread. With a median, liars could keep two groups apart |
| Length | `tempo.Length` of the steady producers, relays, workers and load, from 4 to 48 ms. Each broker wishes for one of ten lengths, and takes the median wish | The f members with the most of each count as the next. They can shorten it only by real load |
| Producer | A steady one seals on the beat. One with a longer pace has a turn at every so many beats | A relay can add one beat to the pace that it could ask for already |
| Relay | It takes the median clock and length, and marks the bundle that has the last batch, or goes after 0.3 of a beat | Late producers lose their standing |
| Broker | It reports when all marked bundles are synced, or 0.4 of a beat after the (f+1)-th member's | So do late streams |
| Leader | It proposes at a quorum of those reports. It waits up to 0.2 of a beat while f+1 have a bundle and no quorum has | It does not wait twice for the streams of f members |
| Off the beat | One more block may go midway, for late bundles and callers who wait for each result | It costs at most the blocks that there were before |

A reading of a peer's clock is an interval, from the ping to the pong, and one that allows the present value moves nothing. By reasoning, a point in it would have made queues drag the whole cluster's clock.

Across sites nobody reports on the beat, and blocks keep their schedule. So they do while no quorum reports on it: at light load, and beside relays or more than f brokers of an earlier release.

## What it gained

| Load | Before | With the beat |
|---|---|---|
| `with-stores.toml` | 408, 403, 418 at 28 / 44, 26 / 42, 28 / 47 | 297, 281 at 25 / 37, 24 / 36 (on another start of the machine) |
| `clearing.toml`, 100,000/s, quiet host | 193 at 56 / 99 | 165 to 173 at 49 / 71 to 77 |
| The same, with 1.1 and 1.9 cores stolen | 204 at 67 / 128 | 184 at 57 / 108 |
| 20,000/s | 685 at 54 / 105 | 606 at 46 / 69 |
| 200,000/s | 123 at 117 / 589 | 112 at 72 / 228 |
| 300,000/s, in memory | Fell behind | 94 at 104 / 435, and 152 in the last second |
| 2,000/s, with 1.6 and 2.8 stolen | 6,434 at 24 / 55 | 6,354 at 20 / 51 |
| 2,000/s with stores | 6,490 at 22 / 37 | 3,973 at **25 / 42** |
| 200,000/s of 48 B | 88 at 54 / 102 | 72 at 44 / 71 |
| 2,000/s of 64 KB; the first had 8.6 stolen | 7,964 at 68 / 147 | 7,886 at 21 / 33 |
| 13 members, 40,000/s; the first had 1.6 stolen | 552 at 91 / 213 | 481 at 62 / 102 |
| 2,000 producers, 100,000/s | 244 at 325 / 1,034 | 250 at 259 / 696 |
| `faults/leader.toml`: the worst second's p99, and the longest gap in acknowledgements | 235, 143 | 227, **197** |
| `faults/store-frozen.toml`, after its first second | 431, and 120 at worst | 338, and 83 at worst |
| `four-sites.toml`, with 1.3 and 5.6 stolen. The mean wait for a batch was 6.3 and 6.1 ms, with as many blocks | 490 at 99 / 138 | 506 at **109 / 160** |
| Three more pairs of it, with 3.9 to 6.8 stolen | 118 / 225, 105 / 169, 108 / 155 | 109 / 157, 115 / 202, 111 / 155 |
| 400,000/s, in memory | Not run | **Fell behind** |

So the beat alone does not halve the cost. **A step from no load costs more than it did:** the first second's p99 is 110 to 270 ms, against 100 to 160, since the beat starts at its shortest and its averages span 0.4 s.

On 268 machines the hosts lost 118 to 161 cores, so those runs show little. The commit before had 238 µs at 115 / 425, with a change of leader to a crowded host. An early build of the beat had 262 at 86 / 150 while it was being profiled, and 236 at 77 / 142 with no block off the beat. Events still waited 23 ms for their block there. The goal of 25 / 40 on half the cores is not shown.

In the simulator, two members that lie about the clock, the length, their producers or their beats add under 1 ms to the others' mean wait of 19. Bundles that come just in time add 5 ms, and late ones double the blocks.

## Each change by itself

These are at 100,000/s unless said.

| Change | Without | With |
|---|---|---|
| Whoever is seldom late is still waited for. I first dropped it at one miss, so each miss caused a second. A dearer bundle came with this, which took the beat with stores from 16 to 20 ms | 36 blocks a second for 25 beats, and 182 µs. With stores 71 for 62, and 357 | 33 and 173. With stores 51 for 50, and 281 |
| No block off the beat | 173 µs, and 219 with 3.2 cores stolen, at 46 blocks a second | 168, 169. So there is none while timers are late |
| The same on 268 crowded machines | 103 blocks a second, and agreement in 14 ms | 62, and 12 ms. So there is none while a beat has no room for two heights |
| Waiting 0.33 and 0.5 of a beat at relays and brokers, not 0.2 and 0.33 | 173 µs and 33 blocks | 165 and 27, at the same latency. I took 0.3 and 0.4, since a liar can use it all |
| A producer counts as steady only after three busy results | At 2,000/s sparse ones lengthened a beat that they did not use: 22 / 45, against 18 / 36 before | 20 / 51 against 24 / 55, on a crowded host |
| A queue leaves whole beats empty, where its turns were spread over all | `GroupFarBehind` had a p99 of 989 to 1,028, and one seed stalled for 2.05 s | 966 to 994 |
| Turns over 192 ms apart have no phase, and a moved turn cuts no pace short | 90 producers on a budget of 100 waited over 5 s | They keep up |

## What lost, and what stayed

| Design | Result |
|---|---|
| A beat of 12 or 24 ms on 268 machines, or half the patience | 116 / 696, 123 / 202 and 156 / 445, each with a change of leader, so none tells anything |
| The whole beat across sites | 17% cheaper, but 101 / 143 against 97 / 145. Half of it was 8 ms, and 8% dearer on a crowded host. It is now three fifths |
| A phase that follows the leader's proposals | A hostile leader would set it. Not built |
| Queueing as part of the length | Followers allow the leader a beat, so a slow leader would earn itself more time. It stays at the relay, in whole beats. Not built |
| Deleting feeds' turns and the worker's pause | Not tried. One member's workers may not lengthen the beat, so they need these. At one block a beat, turns act only past several hundred consumers at one server |
| Deleting the gap for late timers | Not tried. It is now one input of the length, and what stops the block off the beat |

So the relay's beat, the least beat and the batch pace's part for blocks are gone, and the gap for workers is the same function as the length. That is fewer rules than I meant to remove, and the standing is a new one.

## A relay that was behind lost all its producers

The beat's timing failed a test of six relays after an outage, which the commit before also failed at three seeds of six. A relay that had taken on too many producers called itself slow, so all of them left at once and put the next relays behind. Letting a relay take none for 2 s after its backlog still failed four seeds of nine. One that has siblings and is only behind now leaves it to the handing over by degrees. Nine seeds then had 11 to 36 moves, where they had had up to 122.

## Tests

`TestTheBeatShortensOnceEventsCostMoreThanTheirBatches` became `TestTheLengthFollowsItsAudienceAndShortensWithTheLoad`, and `TestNoTwoMembersCanLengthenTheOthersBeat` moved beside it. The producer's tests of the beat now load five members, since one cannot lengthen it.

A result now comes before the next batch unless syncs take 4 ms, so the tests of shared proofs use that, and allow the first and last results to go alone.

The earlier forms are in the history as `a19ab354`. The one that first ran at full size, with its switches, is `ca236512`.
