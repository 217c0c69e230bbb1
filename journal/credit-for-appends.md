# Brokers grant relays, and relays grant producers

## The problem

Offered more than it could carry, a cluster delivered far less than its peak. The stages' times showed three causes.

- The brokers' window never closed when all members were busy, because it always left room for 2.75 times what the modest members had in flight. Each relay could have 32 MiB
  under way. In one run a bundle waited 2.4 s for its sync alone, and a broker had 1 GB in memory.
- A relay spaced batches by the trips that it had seen, and so only after they were over. With brokers on slow simulated cores, and offered 10 MiB/s or more, nothing at all
  was acknowledged from the third second to the seventh.
- On one machine the lab's 510 clients share one process, which starves first. Its loops were busy all the time while a bundle took 0.1 s. No grant of a broker can see that.

## What was built

One measure, the time from a bundle's arrival to its execution, sizes the window. The earlier rule against floods stays, with its 30 ms, and a ceiling of 150 ms now holds
for everyone. A single rule with 150 ms would have let floods delay honest members five times as much, so I did not try it.

Each rule was switched off in turn. The first five rows are from a model of a cluster in `intake/credit_test.go`, and the rest from the simulated host.

| Rule | With it | Without it |
|---|---|---|
| The least delay is not forgotten during a backlog | 0.2 s of waiting after a minute of overload | 1.2 s |
| It is forgotten ten times as fast while the narrowest window is full | 420 MiB/s after the machines slow from 20 to 500 ms | 14 MiB/s |
| It is the (f+1)-th highest of the members' | 420 MiB/s while two hasten their bundles | 28 MiB/s |
| A member that is alone is no flood | 400 MiB/s | 134 MiB/s |
| A stream's own rate bounds its grant | 0.8 s of waiting on a full link | 1.1 s |
| The relay keeps to its grant | Under 1.5 MiB sent without a quorum | 16 MiB in a second |
| It queues no more for a broker than that grants | Under 3 MiB for a frozen broker | 12 MiB in half a second |
| Guests get half of the grant | Under 600 KiB | 1,025 KiB, which is all |
| Producers keep to their grant | At most 64 of 160 batches have left them | 119 |

I removed the guests' window that grew and shrank, the relay's own test for congestion, the gap for each outstanding bundle, bundles that grew with the backlog, and the
bound of 3 ms of pace for each producer.

## A delay that the window could not tell from a queue

The first model had machines slow from 20 to 500 ms, and two open-loop cases were dropped for it, since a window that closes on everyone must fail them. An outside check of that
change tried other delays. From 200 to 325 ms the window stayed half shut for good, and carried as little as 126 of 420 MiB/s. The least delay was forgotten only while the broker
was idle or the window at its narrowest, and between those the delay was just what the window allows a queue.

Letting the least delay age during a backlog would bring back the growing wait in the table's first row. So a broker now tests the delay, as BBR does: after 10 s it halves the window for three trips. Every delay
from 50 to 600 ms, in steps of 25, then carried all that was offered within 25 s. A minute at twice the capacity still waits 0.21 s. This was measured only in the model.

My first probe was wrong in turn. An idle relay's last delay is seconds old, so halving seemed not to shorten it, and with three idle members the wait grew from 0.21 to 3.4 s in five minutes
of overload. Delays over a trip old no longer count, so the probe needs f+1 members that send. Stalls of 200 ms in every second still fool it: the wait is then 0.9 to 1.1 s, and 0.6 s with no probe.

## Results

With brokers on slow simulated cores (`-run Twice -offered N` in `internal/producer`), 14, 20, 28 and 42 MiB/s offered gave 11.9, 12.2, 12.3 and 12.8 acknowledged. With slow
links instead, the old code did as well as the new, at 19.0 against 19.6 of 20 MiB/s.

The clearing scenario ran for 12 s on one quiet 32-core machine, three cases side by side on cores of their own. Each cell has three runs, in thousands of events a second delivered.
These runs were made before blocks had [one pace](../docs/agreement.md#the-pace-of-blocks), and with an earlier pace of batches.

| Offered | Before | After | Mean trip of a bundle, before and after |
|---|---|---|---|
| 20,000/s on 8 cores | 9, 11, 10 | 10, 7, 14 | 0.3 to 3.1 s; 0.23 to 0.27 s |
| 60,000/s on 12 cores | 13, 21, 28 | 45, 50, 39 | 0.3 to 3.1 s; 0.21 to 0.24 s |
| 130,000/s on 12 cores | 14, 3, 20 | 15, 29, 44 | 0.5 to 2.9 s; 0.22 to 0.38 s |

Healthy workers lost lanes in most runs of both, and more often after: up to 376 against up to 149. The clients' process was seconds behind in all of them.

With the paces of blocks and deliveries too (`0be6248`), against the commit before any of them (`fc02f7c`), in alternating runs on a machine of their own:

| The clearing scenario | Before | After |
|---|---|---|
| 100,000/s on 32 cores: p99 in ms | 284, 131, 145 | 152, 142, 132 |
| The same on a shared machine | 108, 125, 109 | 119, 156, 136 |
| 20,000/s on 8 cores: p99 | Never, never, 10 s | 3.0, 0.9 and 2.5 s |
| Lanes lost there by healthy workers | 383, 252, 327 | 5, 0, 0 |

So the collapse is gone, the goal of 250 ms is far off, and a machine with room gains nothing and may lose a fifth.

## What is still open

A broker cannot see what queues on its link. With 14 relays on a link of 20 MiB/s, the 1 MiB that each may always send kept trips at a second. Producers then took their relays
for slow ones, and moved to the next 30 times, though with nothing resent. A relay could report what it has sent, but a liar could then claim a share that it does not use.

`scenarios/width/overload-and-back.toml` misses its goal, on a machine whose disk slows after some gigabytes. In two runs the rate rose to about 260,000/s and fell to under a third of that. In one the backlog
was gone 11 s after the burst, against 13 s in one run of `fc02f7c`. In the other the rate stayed at 60,000 to 97,000/s to the end, 27 s after the burst. Producers left a relay as slow 490 times and for a failed connection
225 times, and guests' windows were full. So moving and sending again may still feed an overload. No lane was lost in any of the three.

In one run of `scenarios/faults/crowd-without-quorum.toml`, latency was as before 4 s after the quorum returned, but healthy workers lost 5 lanes.
