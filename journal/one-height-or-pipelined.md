# One height at a time, not pipelined

[A later entry](two-heights-in-flight.md) lets two heights overlap across sites, in a narrower way than was tried here.

## The problem

With one height at a time, something that becomes due just after a proposal waits for that whole height before its own starts.
In one site that is a few milliseconds. Across sites 20 to 65 ms apart it is 50 to 65 ms, out of a p99 budget of 300.

## What was built

Commit `dd28bb6` ("Try agreement with four heights in flight") runs k cores side by side, one for each height mod k. Proposals are built
and checked against a second control state that runs ahead, and the leader spaces them at 1/k of a height. The next commit reverts it.
It is right only while nothing fails, so its figures are the best that a finished one could reach.

## Figures

**Simulated delays**, seven brokers, 0.5 ms syncs, and no cost for CPU (`go test ./internal/order -run '^$' -bench . -benchtime 1x`).
Sites are 20 to 64 ms apart. The simulator adds a latency for each end, so two brokers in one site are as far apart as two sites.
p50 / p99 in ms:

| Heights in flight | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Request to decision, one site | 6.5 / 9.1 | 6.2 / 8.4 | 5.6 / 6.9 | 5.6 / 6.9 |
| The same, four sites | 79 / 105 | 67 / 81 | 60 / 67 | 56 / 60 |
| The same, leader at the farthest | 93 / 125 | 79 / 98 | 70 / 79 | 65 / 70 |
| Event to acknowledgement, whole brokers, four sites | 155 / 200 | 130 / 171 | 122 / 159 | 117 / 153 |
| The same, leader at the farthest | 175 / 236 | 148 / 210 | 138 / 196 | 176 / 189 |
| Blocks a second: one site; four sites | 225; 19 | 391; 35 | 500; 69 | 500; 139 |

(500 is the rate of requests in that test. I did not find out why the last p50 at depth 8 is worse.)

**Real processes** on one shared 32-core machine, 5,000 events/s, 64 lanes, 12 workers, 8 s a run, the two builds alternating. Other
work held the load average between 19 and 260, so only the direction means anything. p99 from due time to delivery, in ms:

| | One at a time | Four in flight |
|---|---|---|
| No added delay | 128, 210, 74, 35, 65 | 246, 543, 95, 119, 122 |
| 20 ms added to every frame that a broker receives | 323, 279, 264, 213, 282 | 315, 264, 202, 166, 289 |

**Separate machines in four sites**, 20 to 65 ms apart: the clearing scenario at 50,000 events/s, 14 s a run, `dd28bb6` and its parent in turn.

| | One at a time | Four in flight |
|---|---|---|
| p50 / p99 | 182 / 256, 172 / 228 | 152 / 205, 151 / 210 |
| A broker's packets a second, in and out | about 33,000 | about 43,000 |

## Why one at a time stays

- Across sites pipelining is really better, by about 35 ms of 240, as the simulator said. But one at a time is inside the 300 ms there, and later work on
  pacing brought it to 163 / 213 on the same machines.
- In one site, which is the main job, it can gain 2 ms in simulation, and [on paper 3 to 7](reports-with-votes.md) at full load. On a busy machine it lost all five pairs. My guess at the cause is that
  each block costs every broker two syncs, a dozen signatures, an execution and a signed root, and it makes up to twice as many.
- Finishing it is most of a second protocol. A leader change can replace a block that later ones were checked against, so either locks
  must form a chain or a block must stay valid after any predecessor. A rejoin must wait k more heights. A new configuration is no longer in
  force from the next height unless the pipeline drains first.

I expected depth 2 to get nearly all the gain. It gets about two thirds of depth 4's. If cross-site latency ever has to fall, the first thing to
try is smaller: send only the next *proposal* when the leader locks, and have followers hold it until they decide. On paper that saves one
message delay of six and changes no follower's rule. It was not built.
