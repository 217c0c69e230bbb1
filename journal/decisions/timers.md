# A loop keeps its own timers

## The problem

A worker with three sources needs three wake-ups for each block. A trace of its system calls showed about eight. Two of them came from one timer that hardly ever rang, the patience for a late copy:

- Go wakes a second thread when a timer is set while no thread watches the network. That is so whenever a frame is being handled.
- A stopped timer stays in Go's heap, so the process still woke when it came due.
- A timer that did ring started a goroutine, which woke a third to drive the loop. Go waits in whole milliseconds, so it also woke twice to get there.

Servers set several such timers at each beat.

## Options

| Option | Verdict |
|---|---|
| The next block's frames stand in for the worker's timer | Not built. A late copy would be noticed up to a beat later, and servers would gain nothing |
| One of Go's timers for each loop, left to run when its own are stopped | Not built. It rings about once a block, which is two wake-ups again |
| All timers ring a `timerfd` | Not built. A starved process hears that only with the rest of its network, so heartbeats would queue behind events |
| **Timers of up to 50 ms do, and each turn also takes those that are due** | Chosen. Setting or stopping one is one system call, and the goroutine that hears it drives the loop |

A loop has one more descriptor, from its first such timer until it stops. Other systems, made-up time and a process with no descriptor left use Go's timer for the same heap.

## What it gained

These are runs of 8 s in turn on 32 idle cores, with the bound at 100 ms. With stores, each worker had a process of its own, as on separate machines.

| µs an event, and p99 in ms | Before | After |
|---|---|---|
| `with-stores.toml` | 327, 309, 327 | 295, 298, 313 |
| Its voters, and its stores | 75, 74, 81; 124, 125, 130 | 70, 70, 76; 117, 122, 126 |
| Its workers | 84, 65, 71 | 65, 63, 65 |
| Its p99 | 43, 37, 49 | 37, 41, 41 |
| `clearing.toml` at 100,000/s | 182, 161, 172 | 171, 166, 164 |
| Its p99 | 99, 74, 78 | 83, 75, 74 |

So it is 6% with stores, and nothing clear where a hundred clients share each process, whose threads are awake anyway.

On four cores that were far too few, neither build kept up. Healthy workers lost 0, 3, 0 and 0 lanes before, and 24, 0, 0 and 6 after. That shows little, but I then lowered the bound to 50 ms, which leaves every periodic duty of a worker to Go's timers.
