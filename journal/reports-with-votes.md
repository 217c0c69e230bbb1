# Reports ride with votes

## The problem

At 400,000 events/s a broker finishes about 900 syncs a second. It reported to the leader at most every 2 ms, and to the others every 15 ms. So the
leader took in 2,700 reports a second, and read only the last of each broker before each of its 85 proposals.

I knew that packets mattered from a plain TLS ping between two brokers' machines, taken beside each load. p50 / p99 in ms:

| Load, about 420 MB/s into each | Packets a second, in and out | Ping |
|---|---|---|
| The probe: bundles and nothing else | about 20,000 | 1.4 / 3.0 |
| Tallylog, one delivery to each worker every 77 ms | 32,000 | 2.0 / 9.1 to 3.0 / 13.3 |
| Tallylog, a delivery every 10 ms | 43,000 | 5.6 / 18.6 |

## Options

| Option | Result |
|---|---|
| Report every 8 ms | A quarter of the reports, but a bundle was ordered in 24.1 ms against 20.2. Lost |
| Put off TCP's acknowledgements (`TCP_QUICKACK` off before each read) | I expected a quarter fewer packets. The count did not move, and p99 was 91 against 75. Lost |
| Send the report in the frame of the next vote | Below. Chosen |

The leader proposes when it has a quorum of ACCEPTs, so a report in the same frame is as fresh as one can be, and costs no packet. It goes with the
WRITE too, for the two slowest brokers, whose ACCEPTs come too late. Since votes go to all, so do reports, and the leader is no longer a special
case. Followers have then already checked the signatures in the next proposal.

A broker must know when no vote is coming, or a lone bundle would wait for nothing. It uses the leader's own test: is there a proposal, or would the latest
reports order a bundle? A liar can make that wrong, so a report never waits more than 20 ms.

| 400,000/s, 14 s each, in turn | Reports a second | Blocks a second | Arrival to ordering | End to end |
|---|---|---|---|---|
| Every 2 ms | about 440 | 86 | 23.3 / 38.5 | 46.7 / 121.6 |
| With votes | 192 | 98 | 21.0 / 32.2 | 44.2 / 74.9 |

The first run had two bad seconds, and its others had a p99 of 71 to 94, so the gain in the tail is far less than the last column says.

## What else could shorten agreement

On paper, from phases of 3.3 ms (a sync of 0.7, and the fourth fastest of six messages):

| Idea | Gain, mean and worst | Why not |
|---|---|---|
| Propose before the leader's own sync | 1 ms, 1.4 ms | A leader that restarts could sign two proposals, which is proof of a lie |
| Propose when the leader locks | 1.7 ms, 3.3 ms | It votes at a height before the last is decided, and makes half as many blocks again |
| Decide on all seven WRITEs | About 1 ms, and none in the tail | The seventh WRITE is hardly sooner than the fifth ACCEPT. Leader changes get a second rule |
| Start a height in every phase | 3.3 ms, 6.6 ms | [Most of a second protocol](one-height-or-pipelined.md) |

None of them, nor all together, closes the 25 ms between the figure and the goal.
