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

- On one site, a leader resigns after about 1.5 s in which its lateness is over 100 µs, and four times that of f+1 others. It names no heir. The next in turn passes the lead on at once if it is crowded too.
- A broker then leads on for a minute before it does that again, doubling to 16. So crowding that follows the lead moves it once round, and then ever more seldom.
- Across sites the next in turn may be far. There lateness counts 25 times over as distance, in the choice of an heir after a minute.

Liars that claim to be quiet are too few to start this, and cannot choose who follows. They could still move the lead by starving an honest leader's processors, within those waits. They would then lead in their turn and under the usual limits, as after any failure.
