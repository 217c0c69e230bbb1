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

## On the new flow control

This is `aa986ec`. No lane was lost in these runs.

| Case | Seeds | Result | Goals |
|---|---|---|---|
| Twice the cores | 8 | 99 to 112% of a peak of about 630/s, and normal as soon as the backlog drains | Met |
| Outage | 8 | Requests are 0.7 to 0.8 of normal, and all is normal in 3.3 to 3.7 s | Met |
| A group far behind | 8 | It gains 1.5 to 2.2 times as fast as events arrive. The longest stall is about 1.5 s in six seeds, and 2.2 and 3.2 s in two | Missed. The leader did not change, and I did not trace it further |
| Twice the links | 3 | 76 to 82% of a peak of about 730/s | Missed |
| Many clients | 3 | p99 is 1.0 s | Missed |

A share can pass 100% because the peak is measured in steps of two seconds while the delay is still growing, which understates it.

The next two findings are from drafts of that code, with one seed unless stated.

**The links.** Brokers pulled 2.7 MB/s of the 16 that their links can send, and in that seed workers lost 22 lanes. The window never falls below 4 MiB, which is a second of such a link.
So bundles queue for longer than a broker waits before it pulls them, and each pull makes the queue longer.

| Change | Share of the peak | Pulled, MB/s |
|---|---|---|
| None | 75% | 2.7 |
| Wait 1 s for an ordered bundle | 75% | 2.8 |
| Wait 1 s for an unordered one (two seeds) | 106%, 87% | |
| Wait 5 s for either | 106% | 0 |
| An eighth of `minWindow`, `easyWindow` and `startGrant` | 106% | 0 |

I kept none. Longer waits let a hostile relay hold up execution, and smaller floors need measuring on fast links, which I did not do.

**Many clients.** All processes together check 4,900 signatures a second, which takes 1.25 of the two cores. Brokers' checks of bundles and batches are the largest part. p99 is 577 ms on three cores,
326 on four and 115 on six, and the cluster still fills 7.6 of eight. Whether 250 ms can be reached on two, I do not know.

The cases are not among the seeds. One costs as much as 15 to 30 of them, so it could run in only one seed of a hundred.
