# Reports in time for their block, and a beat that a crowded host does not lengthen

Latencies are p50 / p99 in ms. The real figures are from one run of `501efc81` at 400,000 events/s on 268 virtual machines, with 41 cores stolen. It had 51 / 73, against a limit of 22 / 29.

## The problem

The longest wait was 12 ms from a quorum's sync to the proposal. Blocks came every 8.3 ms and a hop took 2, so it should have been 6.

A height took 8.7 ms, so most blocks went ahead of the last one's decision. A follower's report was due 1.4 ms after it saw a proposal. It had no lock by then, so it left the report for its ACCEPT to carry, which saves a packet. That ACCEPT reached the leader at 8.7 ms, just after the next proposal. **So most reports missed their block by under half a millisecond.**

The beat was also 12 ms where 9.4 were needed. A broker keeps its wish while that is near, and the need lay between two lengths.

## Options

I replayed the run's traces, with each bundle's real time of sync at each voter. These are the times from a relay's sending to the proposal, or to when an eager block could be locked, less a hop.

| Design | Mean / p99 | With two members silent |
|---|---|---|
| As it ran | 22.2 / 32.7 | |
| **Reports that are just in time** | 19.4 / 28.4 | 26.8 / 69 |
| [Eager bundles](eager-bundles.md) on one site, under three leaders | 17.6 to 17.9 / 30.5 to 30.9 | 32 to 43 / 90 to 128 |
| The same, once the leader has had a bundle for 2 ms | 18.4 / 30.2 | 32 to 43 / 91 to 128 |

An eager block waits for its slowest bundle, and so does every later block. They would be held up for 11 to 19% of the time, where all members together may use 7%.

The simulator played the same run's round trips, times 1.2. It charges nothing for frames, and its beat was 8 ms throughout.

| Design | p50 / p99, by seed | From a sync to its block | Frames that the leader reads a second |
|---|---|---|---|
| Before | 39.4 / 55.2, 41.6 / 61.1, 42.1 / 65.0 | 10.6, 11.6, 12.0 | 7,700 |
| **One report, in time** | NEWSIM | NEWOW | NEWLEAD |
| A report at each sync, 2 ms apart | 37.3 / 51.0, 39.0 / 58.0 | 8.4, 9.2 | 10,100 |
| Blocks that go ahead after 6.9 ms and not 8, with reports in time | 37.9 / 51.3, 39.3 / 59.2 | 8.9, 9.5 | 8,700, and an eighth more blocks for every worker |
| Eager bundles | 35.3 / 50.6, 37.2 / 56.2 | 5.7, 6.8 | 8,100 |

Eager bundles win there because simulated disks have no tail, so the traces overrule it. A report at each sync gains under a millisecond more, for a third more frames at the one machine that every block waits for.

So where the next block does not wait for this one's decision, a report does not wait for the ACCEPT. It is timed for when that block will really go, and goes to the leader alone. If the proposal leaves it out, the next WRITE carries one to all. My first form sent nearly every report to all in frames of their own, since the time for that ran out before the proposal came.

With the delays of very crowded hosts, a round trip is longer than the gap, and reports ride on votes as before. That had 52.7 / 76.0 before and 52.2 / 74.7 after.

## The beat of free blocks

It is now half of the length that blocks on the beat would have, and was three fifths. The main job then needs 7.9 ms, and gets 8 whatever it had before. BEATSIM Blocks go free only while the load leaves room for two in a beat, so nothing changes near the wall, at light loads, without stores or across sites.

## Late timers

Late timers lengthen the beat up to 40 ms. These ran in turn on an AMD EPYC virtual machine, for 8 or 9 s each. "Taken" means that a process of higher priority took 35 to 40% of each core, in bursts of 3 to 5 ms.

| Case | With the rule | Without |
|---|---|---|
| Four members with stores fill three cores | 49 / 105, 86 / 246 | 127 / 430, 68 / 155 |
| Seven brokers fill three cores | 182 / 420, 142 / 599 | Fell behind with 6 cores stolen, 369 / 1,055 |
| Taken, and we use 85% of the rest | 44 / 99, 90 / 197 with 3 stolen | 49 / 122, 48 / 93 |
| Taken, and we use 70% | 48 / 104, 51 / 110, 63 / 137 | 42 / 99, 63 / 177, 64 / 128 |
| Taken, and we use 55% | 42 / 97, 42 / 97, 40 / 86 | 37 / 81, 40 / 97, 44 / 106 |
| The same, with each broker held to one core, as on a machine of its own | 45 / 105, 44 / 105, 42 / 99 | 44 / 96, 42 / 100, 34 / 71 |

So the rule is needed on full cores, and **it cannot be deleted.** Where cores are only taken it saves two fifths of the processor time, and costs a little delay or none. I had expected it to cost far more there. The one run on separate machines in which it stood at 40 ms had 108 / 197, against 70 / 132 in turn.

A late timer now does not count while the host steals over a quarter as much as the machine uses, and the machine leaves three quarters as much idle. Voters on very crowded hosts had used 32%, lost 27% and idled for 38%. Nothing changes where nothing is stolen, so a quota still counts. A leader still leaves a crowded host. **That has not run on crowded hosts,** since bursts within a machine do not show as stolen.

Workers' pauses stay. The five workers' machines that lost two fifths or more of their cores still got frames for 97% of blocks, and were about as busy as idle. Three pairs without pauses showed no gain.

## Packets

These are a second's, at the mean machine of the same run.

| Between | Data out | Data in | Bare ACKs out | In |
|---|---|---|---|---|
| A store and workers | 3,480 | 55 | 3 | 1,792 |
| A store and its siblings | 1,055 | 1,055 | 438 | 438 |
| A store and relays | 361 | 1,423 | 528 | 53 |
| A store and its voter | 760 | 602 | 130 | 246 |
| A store and other members' stores | 70 | 70 | 159 | 159 |
| A voter and the others | 1,747 | 1,747 | 425 | 425 |
| A voter and workers | 737 | 734 | 2 | 738 |
| A relay and its producers | 306 | 647 | 276 | 0 |

A member's six stores thus pass 0.19 packets for each event. By voters' and stores' tunnels, a packet costs those about 27 µs and a megabyte 0.65 ms. Writes are not split at TLS records: a relay's packets hold 50 KB of the 60 that they could.

| Idea | Outcome |
|---|---|
| Leave read bytes in the socket for a few frames, since Linux acknowledges when a read empties it | ACKs for deliveries did not fall, and delivery collapsed. Connections stood with their windows shut, probably since what was left took the room of one large packet. Near the wall it could save only 4% of a store's packets, since deliveries are large there |
| No probes by the kernel between members' stores, which are most of their bare ACKs | Not built. It is 2% of a store's packets, and a dead machine would be noticed 3 s later |
| One frame from a voter for all of a store's streams | Not built. By estimate it is a sixth of a voter's packets and a thirtieth of a store's, and voters have room |

Profiles at the wall have no peak to cut. A store's process uses 0.84 of a core, of which system calls are 23%, hashes 9%, copies 9% and AES 7%. A worker's uses 0.14.

## The first second

It had a p99 of 72 to 160 in four runs, beside a usual 65 to 90, so nothing was changed. With free processors and the full bytes, the simulator's first 50 ms had 98 and its later ones 80, so windows and grants open in time. The beat starts at 4 ms, though, and for a quarter of a second there are a third more frames. Where processors are short, that is the likely cause of a first second that is twice the usual.

The trials and the benchmark are `aac1b07d`, and the sockets' is `d79cfd15`.
