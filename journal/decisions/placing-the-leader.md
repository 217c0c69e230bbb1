# A badly placed leader makes way

A leader that is far from most brokers resigns to a nearer one after a minute. Agreement does not change: the brokers complain of all terms before the heir's next.

## The problem

Brokers lead in turn, so the first member of the file led until it failed. At four sites, the farthest leader costs an event 20 ms at the median and 29 at p99, in `BenchmarkDelivery`. Listing a central member first helped only until its first restart.

## The rules

1. Each ping lists the sender's quickest round trip to every broker that has voted in time for a minute. That time doubles with each term that the broker has lost.
2. A broker is *preferred* if a quorum find it at least 5 ms nearer than the leader. A leader that has led for a minute resigns if f+1 brokers are preferred, and names the one with the greatest sum of gains.
3. A follower takes that word only from its present leader, whose term is half a minute old, and only for a term before that leader's next turn. By its own view, the heir must have served half of the time in rule 1. It complains of the term before the heir's, which counts against all earlier ones.
4. Until the resigner's next turn, followers allow a leader a mean wait of three round trips, in place of eight.

## What two liars can do

No vote, lock or quorum changes, and any broker may always complain of any term. So only speed is at stake.

| They | Outcome |
|---|---|
| Forge pongs, or answer from machines at every site, and call the leader far | Both are preferred, which is one too few. An honest leader resigns only if some honest broker is nearer to f+1 honest ones |
| Do so under a leader that really is far | One becomes the heir. It stays only within rule 4, and waits twice as long each time that it is deposed |
| Lead, and name each other | Each must first last half a minute under the usual limits, and could as well have stayed. The heir's limits are tighter, and the wait doubles each time |
| Lead, and name different heirs to different followers | With their own complaints they choose the next leader, which is no more than naming it |
| Lead, and name an heir so that rule 4 deposes honest leaders | Those take two round trips at most. The rule takes off only the distance, so queues and disks count in full |

A model that did not write the code read these rules. It found that followers did not check the heir, so that two liars could pass the lead every half minute for ever, with a stall each time. A handover also counted as a failed term, which earns patience. Both were mended.

## Options

| Option | Outcome |
|---|---|
| A ranking in the configuration | Needs a vote for each change of the network, and does nothing when a site is lost |
| Each follower complains by itself once it finds a better leader | One honest complaint and f liars' then choose any term in between |
| The block names the next term | Changes what a height's first round is, on which covers and WRITEs ahead rest |
| Resign as soon as one broker is preferred | Would also move an outer leader, which costs 10 ms and 19. But a liar can always seem near, and could take the lead from a central one |
| Allow an heir a quarter more than its predecessor took | Built first. The mean wait follows the load, and is next to nothing in an idle cluster |

## The gain

On real processes at four sites, the farthest leader resigned to a central one after its minute. The figures are simulated. In `BenchmarkDelivery`, events take 144/174 ms under the farthest leader and 127/152 under a central one. In `TestAFarLeaderResignsOnceToACentralOne`, a request's median wait falls from 61 ms to 51, and the longest time between blocks is 81 ms, the handover included. Four bugs are planted against the rules, and each fails a test.

## A crowded machine counts as far

[At 2 million events/s](full-size.md#the-fourth-cluster-two-million-a-second) the leader's host lost two cores, and its heights took 33 ms where followers saw 13. Nothing moved it.

The first remedy had pings list an average round trip. It failed twice over. It waited a minute, so a leader whose host took 3.6 of its 8 cores made 57 blocks a second in place of 130, for whole runs. And liars who put 5 ms of queue on a leader's links could make it resign, and seem the best heirs.

Pings list the quickest round trip again, which no queue lengthens. Crowding goes by the lateness of a broker's own timers. Across eleven runs on separate machines, that mostly followed the stolen cores:

| Cores stolen, of 8 | Lateness, µs |
|---|---|
| Under 1 | Mostly under 50, and up to 170 |
| About 2 | 20 to 1,500 |
| Over 3 | 100 to 1,900 |

- On one site, a leader resigns after about 1.5 s in which its lateness is over 100 µs, and four times that of f+1 others. At first it named no heir, and the next in turn was to pass the lead on if it was crowded too. [That was replaced](#a-crowded-leader-passes-over-the-crowded).
- A broker then leads on for a minute before it does that again, doubling to 16. So crowding that follows the lead moves it once round, and then ever more seldom.
- Across sites the next in turn may be far. There lateness counts 25 times over as distance, in the choice of an heir after a minute.

Liars that claim to be quiet are too few to start this. They could still move the lead by starving an honest leader's processors, within those waits. They would then lead in their turn and under the usual limits, as after any failure.

## A crowded leader passes over the crowded

Two of four runs of the main job [at full size](seventh-at-full-size.md), beside two liars, had a p99 of 325 and 369 ms. The others had 67 and 159. In both, the leader changed twice. The suspects were the liars, and a timeout that had been learnt while idle. The logs cleared both: broker 0 had resigned for crowding, and broker 1 was next in turn on a worse host.

| Run | Cores stolen at brokers 0, 1 and 2 | What broker 1 did | The longest time between blocks |
|---|---|---|---|
| 325 | 1 to 2, 4.5 to 5, and 0.1 | It led for about 3 s, at under 40 blocks a second. For 250 ms of that it heard nothing from its peers. Then it resigned | 239 ms |
| 369 | About 2, 5.5 to 6, and 0.2 | It was over a second and 114 blocks behind, so it proposed nothing, and its resignation was late too | 303 ms |

**The change itself was cheap.** The one from broker 1 to the quiet broker 2, in the first run, left 15 ms between two blocks. So the time went on a leader that could not lead, and on the backlog after it. In the second run the leader's lateness was near the threshold, and it was making over 100 blocks a second. I kept the threshold, since a change that costs 15 ms is worth making early.

### The rule

1. A crowded leader names the first in turn that is four times quieter, and is not crowded itself. It uses the field of the ping that names a far leader's heir.
2. A follower on one site joins at once if it may pass over each broker between. That broker must say that it is at least 25 µs late, or not be voting in time, and f+1 others must say that they are quieter.
3. A leader that has lost a term gets no such hearing until it has been steady for half a minute, which doubles with each term that it loses.

This heir comes under the usual limits, and the handover earns no patience, as each resignation for crowding used to. If too few followers agree, the next in turn leads as before. Followers of `00f8e015` take the word only in a term that is half a minute old, and then apply their stricter limits for one round of turns. They join f+1 others' complaints at any time.

| Liars | Outcome |
|---|---|
| Claim to be quiet under a crowded leader | They lead if only crowded brokers come before them. Those would mostly have passed the lead on |
| Lead, and name each other | They cannot pass over the honest broker that a follower finds quietest, and rule 3 makes them wait |
| Lead, and starve f honest brokers of blocks | Those can be passed over, within the same bounds |

### The gain

These are simulated, in `TestACrowdedLeaderPassesOverACrowdedBroker`. With the next in turn 400 ms behind, the longest time between blocks fell from 211 ms to 12. With it only crowded, it no longer leads at all. **Nothing was measured on separate machines.** From the seventh second on, the two runs' seconds had p99s of 72 to 120 and 105 to 202, so crowded hosts will still miss the goal. The sixth had about 265 in both, which I did not trace, nor the second run's first, which had 675 in the warm-up with no change of leader.

| Option | Why not |
|---|---|
| Name the quietest | A liar can always seem so |
| Each broker says in its pings that it would pass the lead on | In the first run, broker 1 did not find itself crowded for 3 s |
| Pass over the crowded after a timeout too | Not built. Each follower would choose by itself, and every honest broker must get its turn when terms keep failing. So a leader that dies still costs a second timeout if the next is far behind |

### Among mixed releases

A model that did not write this ran seven brokers as processes under rules 6, at 100 events/s. It moved the leader and the next in turn to one core beside six busy loops. In each run every event was read once and in order.

| Brokers of this release | What followed the resignation |
|---|---|
| All, or the leader and two others (twice) | The heir led within 35 ms |
| Only the leader, in a young term | The crowded broker led for 95 ms and resigned too |
| Only the leader, in a term of 33 s | The old followers took its word, and the heir led within 4 ms |
| The next in turn, but not the leader | It led for 95 ms and resigned too |
