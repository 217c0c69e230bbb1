# Overload in the simulator

## The problem

Four collapses had been seen on real machines, and over 100,000 seeds had shown none of them. Computing took no simulated time and every
connection had 1 GB/s, so extra work never slowed anything, and a rule that answers slowness with more work looked harmless.

## The model

Work runs at once, adds up its cost, and then holds a core for that long. What it sends leaves after the cost so far. Links give each connection
16 KiB in turn. With no limits set, 24 seeds had the same traces as before. Mean waits for a core are within 5% of an M/D/1 queue's.

The costs are the measured floors for a TLS write, a hash and a signature check. At 2,000 events/s a simulated broker of four used 0.18 of a core, where a real
one of seven had used 1.1 to 1.4. I did not invent costs to close that gap. Each case makes all cores slower instead.

## What it reproduces

This is `a6ce092`, from before flow control was rebuilt, with the model added. Ranges are over five seeds. I chose each case's hardware by running that code,
and fixed it before any case had passed on the new.

| Seen on real machines | In the model | Reproduced |
|---|---|---|
| A group that starts far behind handles half of what arrives, and lanes stall for 37 s | It handles 0.7 to 0.8 of it, lanes stall for 8 to 10 s, and up to 23 are lost. It is normal 18 to 23 s after the load falls | Yes. In one seed it read 2.4 KiB for each event of 1 KiB, where two copies are needed, so resending is a small part here |
| Many clients fill 14 cores, p99 is 2 to 8 s, and healthy workers lose lanes | They fill two cores, or 7.7 of eight. On two, p99 is 1.6 to 1.8 s | Partly: no lane is lost |
| With too much offered, the rate falls to 60% of its peak | On cores, to 43 to 83% of a peak of about 500/s, with a block every 2 to 3 s. On links, to 87 to 90%, with 5 blocks a second | Yes on cores. On links the peak itself is only 60 to 65% of what they can carry |
| After an outage requests rise fivefold, recovery takes 6 s to minutes, and lanes are lost | Requests rise to 145 a second from 35, nearly all pings and descriptions. Recovery takes 4.8 to 5.1 s | Partly: no lane is lost. With links of 1 MB/s and faster cores, one seed had not recovered after a minute |

## What I got wrong first

- A connection's reader took its whole backlog in one turn. That starved the loops, and the share of the peak was 19 to 31%. Go would have preempted it, so it now yields after 10 ms.
- With every cost 30 times higher, four cores were full at a sixth of the rate that their bytes allow, so "twice the capacity" meant nothing. That case now makes bytes dear and leaves the rest.
- I took a group to have caught up once it was half a second behind the producers. The live group was itself a second behind, so every version "gained" 0.73. It is now compared with the live group.
- Four seconds of overload held only six blocks, and the share of the peak swung from 82 to 105% between seeds. Over eight it is 92 to 104%.
- I counted a stall from the start of the workers' processes, which gave 2.1 s on the new code, a second of it before any worker had an event. The lab counts a stall only under
  an owner, so it now counts from a lane's first grant. That turned a narrow miss into a pass, and left the old code's figures as they were.

The cases are not among the seeds. One costs as much as 15 to 30 of them, so it could run in only one seed of a hundred.
