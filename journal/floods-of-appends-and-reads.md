# A flood must wait outside the brokers, at its own relay

## The problem

Two floods missed the goal of a p99 within twice the healthy one. Under `floods/appends` the honest members' p99 was 6,062, 3,031, 1,679, 757
and 747 ms, busiest first. Under `floods/old-reads` it was 675 ms.

Every run below lasted 11 s, with 64 lanes, 8 relays, 8 workers and 14 producers, pinned to 8 cores at raised priority. The rest of the machine
had a load of 100 to 170, on the same disk. Healthy p99 was 157 to 187 ms there, so these figures compare only with each other.

## Why the busiest honest member suffered

I suspected that honest producers left their relays and were throttled as guests. A trace of every dial showed the opposite: of 29 moves to
another member's relay, 28 were the *flooders'*. A producer queued behind its own member's 32 MiB hears nothing, finds that a ping gets through, blames its relay and
becomes a guest. Guests began at 256 MiB/s, and never fell below 4 MiB/s for each relay. So an honest relay had 32 MiB outstanding and a trip of
3.4 s, while its own traffic was about 5 MB/s. Brokers charge all that to the host, and the busiest member has the most relays.

## What was tried against appends

| Change | Honest p99, ms | Unchanged code, at about the same time |
|---|---|---|
| A window at each broker, and guests' connections held past a window, at 10,000/s | 737 | 461 |
| The same at 20,000/s | 553 | 809 |
| Guests' windows enforced where bundles are packed, and producers told to wait at home, at 20,000/s (chosen) | 323, 282, 310, 369 | 809, 1,495, 2,191, 3,932 |

The first attempt did not clearly help. A held connection has already read ahead, so guests overshot, and their bytes counted as honest members'
and widened the brokers' window for the flooders too: 20 MiB in flight for one of them. Once the flooders' producers went home, each had 3 to 5 MiB.
In the three traced runs of the last row, no producer moved at all. The flooders kept most of their rate: 14,500 to 19,200 events a run, against 16,100 to 23,800.

A fixed 8 MiB for each member was not built. By Little's law it would hold a member sending 200 MB/s as soon as execution took 40 ms, which
it does in health. So the window grows with the rate while there is no queue, and with what the modest members have in flight when there is.
The factor 2.75 is arithmetic, not measurement: one member with half of all traffic needs 2.4.

## Reads

Readers' allowance now halves while the intake's bundles are delayed. At 10,000/s, p99 went from 584, 625, 471 and 819 ms to 174, 261 and 333 ms.
Backlogs are spared, since a floor low enough for one machine would never let a group catch up. That was [changed later](catching-up.md).

## What must not get worse

| Run | Before | After |
|---|---|---|
| One member sends half of 35,000/s: p99, ms | 187, 233 | 233, 243 |
| 400 events/s of 100 KB: p99, ms | 132 | 169 |
| 40,000/s with every frame held 32 ms: p50, ms | 399 | 364 |
| One producer, offered 100,000/s: events/s delivered | 60,480 | 56,528 |
| A group 5 s late at 25,000/s: caught up, ms | 5,620 | 5,518 |
| 60,000/s and 90,000/s, far more than these cores could do: events/s delivered | 16,967 and 4,939 | 20,159 and 2,688 |

Several are a little worse, by about as much as two runs of one binary differ, so a small cost cannot be ruled out. In the last row both
versions ended with acknowledged events still undelivered. A member sending 200 MB/s was checked only in a unit test's model of the window,
and events of 1 MiB only in simulated time.

## What is still open

- The lab's flood uses the ordinary client and relay. One that sends to every honest relay on purpose gets 256 KiB or more at each, and a relay
  that makes most brokers pull gets past their windows. Neither was measured.
- With only two or three busy members, nothing tells a slow cluster from a flood, and under delay they share 8 MiB or little more.
- The first acknowledgement after all brokers restart came after 1.4 s at 20,000/s, with 64 MiB between checkpoints. A restart reads and executes
  again all since the last checkpoint, which is the likely cause of the 3.3 s at 50,000/s. I did not profile it, and changed nothing.
