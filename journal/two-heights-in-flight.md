# Two heights in flight, across sites only

## The problem

With round trips of 30 ms, waiting for a block took 56 ms of an event's 169 and agreement took 35. The goal for four sites is a median of 130 ms and a p99 of 200.
[An earlier try at pipelining](one-height-or-pipelined.md) gained 35 ms, but was right only while nothing failed.

`BenchmarkDelivery` in `broker/order` now times an event from producer to consumer in simulated time. Each of seven members has a voter, a store, a relay, a producer and a consumer at its
site. The four sites are 20 to 65 ms apart. It charges nothing for processors, and on one site it shows 14 ms where real machines show 24 to 30. With round trips of 30 ms it gave 57 and 35 for the two stages, as the machines had.

## What was compared

Each figure is p50 / p99 in ms. Which sources the consumers happen to pick moves a p99 by up to 10.

| | One site | Seven sites, 30 ms apart | Four sites: central leader | Outer leader | Farthest leader |
|---|---|---|---|---|---|
| One height at a time | 14.4 / 17.3 | 127 / 151 | 138 / 183 | 141 / 183 | 166 / 212 |
| Reports every 4 ms, in place of 20 | 14.4 / 17.3 | 127 / 151 | 136 / 172 | 142 / 185 | 163 / 209 |
| The WRITE as the report, on f+1 reports (`005e539`) | 13.9 / 16.8 | 126 / 150 | 125 / 169 | 125 / 168 | 153 / 199 |
| The same on the leader's report alone | 13.5 / 16.4 | 112 / 141 | 113 / 161 | 117 / 162 | 144 / 192 |
| Two heights, the second as soon as the pace allows | 14.5 / 17.3 | 115 / 132 | 125 / 158 | 135 / 164 | 144 / 185 |
| **Two heights, one message delay apart** | 14.4 / 17.3 | 114 / 130 | 125 / 149 | 135 / 170 | 143 / 178 |

With two heights, a central leader makes 37 blocks a second in place of 19, and reads 810 frames in place of 600. On one site it makes 225 and reads 4,300, with or without the change.
A relay that reaches only three members changed no other member's figures, in the first row or the last.

## Cheap wins that were not there

- **Fresher reports.** I expected 5 to 10 ms, since a report waits up to 20 ms for a vote to ride with. It gave under 2, for three times the frames: the report that completes a quorum
  is the farthest one, and that comes with the ACCEPT on which the leader proposes.
- **Nearer sources.** A consumer already passes over those that answer 30 ms late. With 10 ms or none, the medians moved by up to 7 ms either way.
- **Relays' pacing.** My first runs showed 21 to 30 ms in producers' buffers. The benchmark had moved its machines apart after the start, so relays took the distance for a queue. It was gone once they started apart.
- **The leader's place** is worth 28 ms with one height and 18 with two. A leader could resign for a better placed one, but liars could then force it out by answering its pings late. The manual says which member to list first.

## Why the WRITE is not the report

It has the best medians and takes 20 lines. The leader orders what fewer than 2f+1 have reported, and a broker WRITEs only once it holds the rest. But a vote then waits for a payload.

A relay gave three brokers one bundle, and four another under the same number. No block was decided in the next 10 s, under 15 leaders in turn; without the change the longest gap was 12 ms.
To mend that, a broker must fetch a second bundle for the number, and the leader must stop trusting that member. Each such trick would still hold up every stream and request for a round trip or more, and so would
three members whose links were each slow for a different relay. Today each delays only its own stream.

I looked for a form in which no vote waits. If a WRITE may say "not held", liars can split the votes so that neither answer has a quorum, and the round fails. If a later block may cancel the bundle, execution must wait for that block.
The next commit reverts it.

## Why only the WRITE goes ahead

| Form | Gain in the median, with a central leader | Cost |
|---|---|---|
| The leader sends the next block early, unsigned, and followers hold it | 2 ms on paper: the far pair's two hops are already 48 of a height's 52 ms | Nothing in safety |
| The WRITE goes one height ahead | 13 ms, and 34 at p99 | Below |
| ACCEPTs go ahead too, to any depth | 24 ms on paper | 2f+1 ACCEPTs no longer show that the blocks below can be proved. Catching up and recovery rest on that |

The middle form is safe for one reason. In a height's first round, a locked block is the only one of that term that can be decided. So a WRITE on top of it either has the right parent, or belongs to a term that its height never has.
No vote changes its form, locks form no chain, and a rejoin waits for no more heights. The outer leader gains least, because its far voters may not ACCEPT until they have decided, which they do last.

I had thought that this would be all. Four other places took a vote at one height to prove the height below:

| Place | What would have gone wrong | Change |
|---|---|---|
| The vote log | A restart would drop the lock below the early WRITE, and damage to that WRITE would pass as harmless | The record says that it is ahead |
| The vote that peers show a starting broker | The early WRITE sorts last, and would hide later votes that an old disk lacks | Peers keep one of each sort |
| A recovery's plan | A liar could gather early WRITEs, and have the plan name a height that nobody can prove. I first doubted every lock, which broke two older tests | The block is marked, and only its lock is doubted |
| A recovery's wait | A marked broker may have forgotten an ACCEPT one height above the plan's | It waits again there, if the block below is of the old terms |

A fifth place showed in three of 39,127 seeds, as a cluster that never decided again. A leader's early WRITE was abandoned, and the block that took its parent's place replaced that leader's key.
At its next start it could not verify its own vote, took its log for damaged, and waited to rejoin. With one other broker faulty, nobody could order that. The core would have dropped the record
anyway, so a start now skips an early WRITE of a term that is over, before it checks the signature. Skipping every record with a bad signature was rejected, since one of the current term must still mark the log.

The second copy of the control state comes from a snapshot, so that validity is not written twice. It is made once a term, and never on one site.

At first the leader overlapped whenever its pings were slow. Queues slow them too, so overloaded brokers on one site made more blocks just when they could least afford them.
Offered twice what their cores could take, they carried 11.1 MiB/s in place of 12.1, as a mean of eight seeds. Each link's best ping with its sync was not enough, since a broker's own syncs wait for a core too.
The leader now goes by each link's quickest round trip alone, and carries 11.8. A route that grows longer without a new connection goes unnoticed, which costs only the overlap.
This gave up a gain that nobody had aimed at. Where links are full and cores are not, overlapping on queues kept 86 to 103% of the peak in three seeds of `TwiceTheLinks`. Without it they keep 73 to 85%, as before
two heights, and one seed loses 9 lanes. Overlapping on queues while timers are on time might get both, and is untried.

The change is about 280 lines, for a tenth of the median and a fifth of the p99. I kept it because nothing else that is safe brings the median near the goal.
It has not been measured on real machines here, and the simulated 125 to 135 ms leave no room for their costs.

## A second reading

Someone who wrote none of it went through liars, leader changes, restarts, old disks, changes of keys, checkpoints and recoveries, and found the argument sound. It found the fifth place too, and a sixth, with a test that failed first.

After a jump, trimming kept only the vote log's highest height, which could now be a WRITE ahead alone. If the checkpoint was then damaged, the broker came back at the height below without its lock,
and could vote twice there. The two highest heights now stay.

These doubts came to nothing:

- **The second control state might drift, or share memory with the first.** A build that compared the two after every block, and tried a fresh copy at least every eighth, passed 250 seeds.
- **A leader might multiply blocks.** A follower waits the same gap before each height's proposal, ahead or not. Timers for censorship still run on decided blocks alone.
- **A quorum of WRITEs on a parent that lost might pass for a lock,** which is not judged again. Its term is below the height's first, so `locks` refuses it.
- **A restarted peer files others' early WRITEs as ordinary votes,** so they can hide later votes of the height below. That peer has decided that height, and the peers that have not still show them.

The simulator caught `write-ahead-forgotten` at its third seed, but `write-ahead-unjudged` only at seed 1,220, which is past the usual 600. It needs a lying leader across sites, and only five of the 600 had
one that replayed a request. `TestWhenABrokerWritesAhead` and `TestLyingLeadersThatOverlapHeightsAreReplaced` catch it at once.

Seed 846 failed for want of time after this change, and the simulated handler was then sped up past offset 15,000 (`6371e70`). That hid no slowness. The lane's owner took one event a call, and a call's mean is 2.6 ms, not
the 10 ms that the commit says. The lane moved at a steady 2.75 ms an event, and with the quicker handler 7,000 events took under 2.7 s. Shorter lanes are judged as before.
