# Each store gets the share that it can carry

**Workers now [move by bytes](even-stores.md),** and are no longer turned away by lot. That entry also adds links.

## The problem

Every lane's events lie at all of a member's stores, so one slow store makes the whole member slow. In a run of `worst.toml` on 268 crowded machines, two members had stores whose hosts lost about 3.5 of 6 cores throughout. They then sent workers 4,000 to 60,000 events/s, where the three good members sent 125,000 to 490,000. Beside two liars that was too few, and the run collapsed.

The records showed two faults.

- **A store was slow or it was not.** A slow one lost its streams one by one, rested, and then got a full share back. Voters moved streams 1,094 times for slowness, and 412 times to even out. One member's slow store still took in 51,000 events/s on average, beside siblings' 85,000 to 96,000.
- **Only streams moved.** Another member's slow store took in 2,000 events/s, but stayed a home and kept lanes for the spools. It gathered 46,000 events/s, and was 370 ms late with them.

Those members' other stores did not have much room either. Two more of the second member's had lost 1.5 and 2 cores. So this change alone may not save that run.

## What was built

The voter has one judgement (`voter/capacity`), which it makes every 300 ms. A store's **strain** is the worst of its timers' mean lateness over 3 ms, its writes' time over 30 ms, and an overdue write.

- A store's **share** is cut by [up to half](../bugs/brokers/small-cuts-add-up.md) while its strain is over 1 and 2.5 times the middle store's, unless the strain is already falling.
- The share grows while the strain is under 0.4, or 1.5 times the middle store's. In between, it stays.
- It grows only after a rest of 2 s, and takes twice the rest to grow by a whole share. The rest doubles with each relapse, up to 32 s.
- At most a third of all shares are cut, or one store's, so work cannot herd.

Streams and pulls go by the shares at once. Workers and kept lanes follow after six strained steps, when losing streams has not been enough. A home then closes the connections of that part of the workers, and each dials a sibling, as clients of every release do. One that comes back within 10 s has no other home, and stays. The new home reads what is late from the old one's spool.

No worker is moved back, since it is well served where it is. A store that is well again gets new workers, and its kept lanes in the next backlog.

This replaced the rules for a stuttering store and a slow disk, the rest after slowness, and the shedding of one stream every 300 ms. Their tests are unchanged.

## The options

`BenchmarkCrowdedStores` has four members with three stores each, about two fifths busy. One store of each member becomes slow. Each cell has seeds 1 to 4, and leaves out the first two seconds, in which the p99 was about 0.3 to 0.7 s with a third of the speed.

| Rule | A third of the speed: the worst second's p99, ms | A sixth, and one member is dead: seconds with a p99 over 1 s |
|---|---|---|
| Before | 146, 59, 105, 125 | 2, 6, 7, 5 |
| Shares, for streams alone | 50, 53, 56, 50 | 0, 5, 6, 2 |
| Workers follow after 4 steps | 73, 208, 251, 53 | 1, 3, 2, 2 |
| **After 6** | 61, 65, 75, 50 | 1, 3, 3, 2 |
| After 10 | 57, 53, 72, 54 | 0, 4, 6, 2 |

So moving workers has a price, and pays only where they cannot do without the member. I had expected it to be the larger gain. Where a worker has a spare member, it leaves a slow home by itself.

Before batches, bundles and blocks shared one beat, the first column was 411 to 530 ms under the old rule.

I first let half of all shares be cut. With three of four stores slow in turn, the last then had three streams of four. I also first gave a whole share back in 2 s, which outran the strain's average.

## What remains

- **It has not run on separate machines.** The limit of 3 ms is a guess from voters' timers there. Those were up to 2 ms late beyond a slack of 1.5, with each sample capped at 5, where over half the cores were stolen. `store_strain` will show whether it fits.
- **A cut overshoots,** often to nothing, because the strain rises until the store's queue has drained.
- **A store that can carry no stream is still tried,** ever more seldom. With a sixth of the speed, the first such try had a p99 of 230 to 480 ms. Up to two lanes a run were also lost, and up to three under the old rule.
- **Moving kept lanes has a test of its own, but no measured gain.** No case above has a group that is late as a whole.
- A worker takes the closing for a fault of that member, and avoids it for a while. A word from the home could make the move without a gap.

## The leader was not at fault

In four healthy runs the leader had changed, and agreement took 24 to 29 ms where others took 9 to 14. I looked for a lead that had moved to a worse machine. It had moved to a better one each time. Four of the seven voters were crowded, so every quorum of five needed two of them.

| Cores stolen from the first leader | From the last | From the fifth quietest voter | Agreement, ms |
|---|---|---|---|
| 5.1 | 0.5 | 4.1 | 29 |
| 4.7 | 2.2 | 3.5 | 27 |
| 4.7 | 0.8 | 3.6 | 26 |
| 4.7 | 1.5 | 3.1 | 24 |
| 0.5 | The same | 2.4 | 14 |
| 0.1 | The same | 2.2 | 12 |
| 0.7 | The same | 1.4 | 9 |
