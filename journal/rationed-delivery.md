# Brokers state a share, and a consumer holds them to it

## The problem

A second group of 32 workers started behind on a busy machine, and never caught up. Brokers ration old events while new ones are delayed.
Sources then send each lane at different times, so one is often far ahead. Workers took the others for slow and added spares, which drew on the same ration.

Two more causes showed on reading. An owner earned only what was appended, so all its gain came from the ration. And a rationed lane went in pieces of
128 or 256 KiB, which at 40 KB/s is one every three seconds or more.

## How a source says that it throttles

Only the last was built.

| Option | Why not |
|---|---|
| A flag, which excuses the source | A liar sets it |
| A flag, believed from f+1 brokers | While honest brokers ration, a liar may drip for ever |
| Each states its wait, and the consumer adds that to its patience | The fastest source may be 2 MiB ahead on each of 16 lanes, so a silent liar would get minutes |
| Each states the consumer's share, and verified bytes buy time at half the median share | Chosen |

Time bought is never saved up, so a source that stops is noticed after 2 s as before, or after two rounds of the smallest portion if the share makes that longer.
A broker that is not rationing states a large share, which buys next to nothing. So there is no flag, and no second mode.

My first version still brought spares in its own test, for two reasons. Consumers that started together each read as if alone, so the first round took 3 s.
And the last part of a backlog hangs under a block's root, so it was timed like a new event.

## The allowance

An owner that is behind now earns twice what is appended, and spends it on all its lanes four times a second. Raising the floor of paid traffic would have
given as much to a flood of readers. The price is that a group which catches up takes twice the load however delayed the broker is, where it took 1.5 times.

## Figures

14 of a quiet EPYC machine's 32 processors, 20,000 events/s for 18 s, the second group 8 s late, and three alternating runs. Another cluster ran on 8 others.
The second column includes the first step of [a starved worker](a-starved-worker.md).

| | `a6ce092` | `90f54a4` |
|---|---|---|
| Caught up in, s | never, never, never | 8.8, 11.1, not by the end |
| From events behind | 208,000, 322,000, 327,000 | 198,000, 223,000, 240,000 |
| That group's longest stall, s | 3.8, 2.8, 5.0 | 1.7, 4.3, 5.3 |

With all the changes (`3737678`), the machine to itself, 22 s of load and the group 10 s late, it caught up in 9.0, 9.3 and 10.2 s from 237,000, 251,000 and 236,000 events behind.
That is a gain of 23,000 to 27,000 a second. No lane was lost. Its longest stalls were 3.1, 1.7 and 1.9 s, and the first group's 2.2, 3.0 and 1.8 s, so the goal of 2 s is missed.
On a shared machine that left the run about half of its processors, the same scenario still collapsed, and 573 lanes were lost.

On the simulated host, 14 workers with rationed sources and one unrationed source catch up in 8 s with no spare. When the share is ignored they do not, and the first uses all seven brokers.

## What is left

Events much larger than 16 KiB make a round longer than the consumer expects, so it may still add spares. A reader that follows the end of a lane
under a ration is timed as if it were not rationed. The lab's workers share one process, and I suspect that process of the remaining stalls.
