# Sources that lag in spells

A worker that is held up asks the idle brokers which of them has the block, takes only those, and drops whichever source lags at that moment. One whose link is filling takes fewer copies. [The standby](standby.md) has since changed the first spare, and when one goes.

## The problem

At 400,000 events/s on 268 crowded machines, an event took 54 ms at the median from its proposal to its third copy, and 316 at the p99. The three quickest members of each block would have given 35 and 132. Workers took 4.6 copies meanwhile.

The traces showed why. A member with one crowded store or voter is 100 to 600 ms late for a second or two, and only two or three members were on time at once. But a worker drew its spare by a record of the last minute, stopped at five, and kept those five for as long as holdups recurred. Once most brokers said that they were delayed, it waited 305 ms for anything.

In other runs, every second with a p99 over 200 ms was one workers' machine whose link was full. All its sources were equally late, and its workers added more for the 400 ms that it takes to call a link full.

## The options

I first replayed the members' times of execution from that run through a model of one worker. A new source takes 30 ms to start in it, and commits are left out.

| Rule | p50 / p99 in ms | Copies |
|---|---|---|
| Four fixed sources | 73 / 288 | 4 |
| All seven | 35 / 132 | 7 |
| A blind spare after 20 ms, up to five, which is about what there was | 52 / 238 | 5.0 |
| The same, up to seven | 35 / 132 | 6.9 |
| Only brokers that have the block, which stay for 300 ms | 38 / 132 | 5.6 |
| **Those, and the one that goes is the one that lags now** | 36 / 132 | 4.5 |

So knowing whom to add saves little by itself. What pays is dropping the laggard, and that is safe only if the next holdup is covered quickly.

## The rules

| Rule | Why no f brokers can spoil it |
|---|---|
| After its usual patience, and even if most brokers are delayed, a consumer asks each idle broker for one frame once it has the awaited block | The height is the least that any source claims. A liar that answers and withholds costs 50 ms, stays for its trial, and is then not asked while it counts as silent. After 300 ms any spare is drawn, as before |
| A source that has been behind for 150 ms goes at once, unless a commit needs it or a spare was added in the last 300 ms | It lags only behind events that f+1 others have sent |
| A commit waits 300 ms longer for a source that is behind and still sending, unless the lane is being handed over. A newer source would have to go back for it, with new events waiting meanwhile | A liar that drips can delay commits by that much, until a spare covers the next one |
| While the frames of f+1 sources have queued for 25 ms, the consumer adds none for 300 ms, and keeps only f+1 for 2 s | That takes an honest source, and excuses no more than delayed brokers do |

A broker of the sixth release does not answer, and says so by its status. While one is idle, spares are drawn as before.

## What it gained

`BenchmarkSpells` has seven workers on real feeds, in simulated time, for one seed. The last three rows replay two real runs' lags in place of its own. Figures are the p90 / p99 of an event's wait in ms, and then copies.

| Brokers | Before | After | Spares a second for each worker |
|---|---|---|---|
| Each lags for a tenth of the time | 5 / 19, 4.1 | 5 / 15, 4.0 | 0.3, 0.3 |
| For three tenths | 42 / 233, 4.6 | 5 / 84, 4.1 | 0.4, 0.7 |
| The same, and all say that they are delayed | 171 / 285, 4.0 | 12 / 81, 4.2 | 0.1, 0.8 |
| A tenth, and two withhold | 5 / 18, 4.1 | 5 / 18, 4.1 | 0.3, 0.3 |
| A tenth, delayed, and two drip | 17 / 186, 4.0 | 13 / 31, 4.1 | 0.1, 0.2 |
| The first run | 98 / 223, 4.9 | 40 / 102, 4.3 | 0.5, 1.1 |
| The same, delayed | 158 / 255, 4.1 | 39 / 101, 4.4 | 0.2, 1.2 |
| The second run, delayed | 151 / 254, 4.1 | 75 / 130, 4.5 | 0.1, 1.4 |

**The prices are more starts, and slower commits.** The longest wait for vouchers went from 9 to 230 ms up to 30 to 300. The model's brokers also lag whatever they are asked to send, so it cannot show workers crowding the few that are on time.

With seven workers on one link that had room for only 2.8 copies for a second, the longest wait went from 1,269 to 388 ms. They had at most 30 sources in all, where they had 40.

On 32 cores with stores, and four of those frozen for 150 to 200 ms about once a second, three pairs of runs had p99s of 133, 95 and 81 ms before, and 73, 42 and 54 after. But the host stole 9 to 11 cores from the first build and 0.5 to 5 from the second, and only two spares were added by the new rule, so they show nothing.

## Wrong guesses

- I first dropped a laggard after 20 ms. Workers then started four to seven sources a second, for the same tail.
- I left the queueing of vouchers out of the shorter patience. A worker whose every connection had jitter then added twice the spares, since any broker has a block that is merely slow to arrive.
- Any holdup at first kept the five sources that there were. Holdups too brief for an answer then kept three slow sources from their rivals.

## Tests

`TestOnlyAMajorityOfDelayedBrokersMakesAConsumerWaitLonger` now has brokers that do not tell their heights, since the long patience holds only for a spare that is a guess. `TestAWorkerAddsNoSourceWhileNoOtherHasTheBlock` covers the others. `TestASourceThatIsAheadKeepsItsPlaceWhileOthersOweVerifiedEvents` gives its worker five sources itself, where it had relied on blind spares for them.

`TestTwoHostileMembersCanNeitherLengthenNorShiftTheBeat` failed by 0.08 ms with this change. It compared two means of one second each within 1 ms. Over eight seeds their difference was -0.5 to 0.4 ms before, and -0.5 to 1.1 after, with no lean either way. It now measures for three seconds, with the same seed and limit.
