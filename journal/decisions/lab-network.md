# The lab plays a wide network in its own sockets

## The problem

Members are in different cities, and the long tails at full load came from machines that were slow and not dead. The lab could play neither. The figures for four sites came from rented machines with delayed links, or from a throwaway patch. Work on speed needs both on one machine, with no root, and with an error well under the gains that it looks for. An event crosses sites six times, so half a millisecond a hop would already show.

## Where the delay lies

Only the last option was built. The others were rejected by reading.

| Option | For | Against |
|---|---|---|
| `tc netem` | Real TCP, with loss and slow start | It needs root, and the kernel at hand has none |
| The lab's earlier delay, which held a frame's step on the receiver's loop | It existed | The public client offers only a dialer, so no client could have it. Handshakes were not delayed, frames were checked before they "arrived", and each frame put a timer on the loop that is being measured |
| A proxy for each pair | No change to any process | Two more copies and system calls for every byte, on the cores that are being measured |
| A queue and a goroutine at the sender | No framing | A copy of every byte. Bytes in flight stop when their sender is frozen, which is just what a slowed process does ten times a second |
| **The sender stamps each write, and the reader sleeps until then** | No queue or goroutine. Bytes in flight lie in the kernel's buffers, and outlive a frozen or killed sender | 12 bytes a write, a shared clock, and a descriptor for each socket's timer |

The earlier delay is deleted, and `cluster.delay` now feeds the new one. A far caller names its member in two bytes before TLS. A caller that does not is taken for near, which is how the lab's watcher sees all brokers through a silence.

Go's timers wait in `epoll` by whole milliseconds, so an idle process wakes up to 1 ms late. Each far socket therefore has a `timerfd` in Go's poller, which costs one system call a sleep. Go's timers were not timed beside it. These are three runs of `go test ./internal/lab/wan -bench Error`, in µs beyond the delay:

| Delay | p50 | p99 |
|---|---|---|
| None | 15, 14, 15 | 106, 93, 173 |
| 2.5 ms | 95, 96, 87 | 190, 165, 417 |
| 10 ms | 208, 148, 112 | 496, 233, 184 |

To find the cost, `with-stores.toml` ran with `cluster.delay=1us`, which stamps all traffic between members. In the two quiet pairs below it took 635 and 631 µs an event against 633 and 639, at the same p99. Such a reader hardly ever sleeps, so that leaves out the second wake-up. `four-sites.toml` has it, and cost no more in all, but it also makes fewer blocks.

## Silence, caps and slowness

- **A silence drops real packets.** Holding bytes in the reader would leave the kernels acknowledging them. The product gives up on a peer when its kernel does, after 3 s, and would have waited 10. So each far socket sets `IP_MINTTL` to 255, which any user may do, and the kernel drops all that comes. Each host finds the leader's site, and tells its processes through a file.
- **Its clients are left out from the fault on,** not before, since the site is known only then and they are healthy until then. Their events are still checked. The lanes of its workers count as orphans, so other members' events that wait for them stay in the p99.
- **A cap belongs to one machine,** which is a server or a client. Connections take turns of a millisecond. A cap on a whole site would need memory that processes share, and is not built. The kernel's buffers lie before the cap, so `Taken` runs ahead of it, as on a link with a deep queue.
- **A slow worker has one queue for all its lanes.** A pause in each call would not do, since calls run side by side. Latency runs until the worker gets to the batch. Slow workers are never picked to depart, or the scenario's churn would remove most of them within 30 s.
- **The checker asks no cause for a move to or from a slow worker,** so that it need not change when the assignor learns about speeds. It therefore does not notice lanes that keep coming back. Read `handoffs` for that.
- **Payments are written afresh,** since copies from a pool would flatter compression. They average 1,780 bytes. Clients took 126 to 127 µs an event with them, and 124 to 127 with random values in the runs with capped workers below.

## What was wrong at first

- The stages and the handoffs' p99 included the silent site, and showed seconds of waiting that no measured event had.
- Payload was counted when it was handed to the client. Under overload most of it then waited in buffers, and the report gave 4.4 to 4.8 bytes between members for each byte. It now counts when it is acknowledged. The runs below came before that change, which matters only where a backlog is left at the end, as it was slightly in two runs of `site-lost`.

## Every run

Build `e799889` ran on AMD EPYC virtual machines of 32 cores. Each list gives three runs in order, and times are in ms. Every run passed unless it says otherwise.

| First host | p50 | p99 | Worst lane | Cores stolen | µs an event | Bytes between members | Blocks/s |
|---|---|---|---|---|---|---|---|
| `with-stores` | 54, 44, 42 | 108, 77, 74 | 120, 83, 80 | 3.43, 0.31, 0.08 | 563, 633, 639 | 11.4, 11.8, 11.8 | 58, 79, 83 |
| The same, 1 µs apart | 54, 43, 43 | 92, 72, 73 | 97, 76, 78 | 2.04, 0.42, 0.46 | 597, 635, 631 | 11.6, 11.9, 11.7 | 61, 79, 79 |
| `four-sites` | 159, 154, 147 | 210, 197, 192 | 325, 302, 297 | 2.85, 0.09, 0.08 | 568, 635, 612 | 11.2, 11.5, 11.3 | 30, 32, 33 |
| `site-lost` | 233, 225, 223 | 2,273, 2,376, 2,232 | 973, 517, 548 | 0.56, 0.10, 0.10 | 445, 413, 430 | 11.3, 11.8, 11.4 | 21, 23, 23 |
| `slow-machines` | 53, 47, 48 | 5,407, 5,816, 6,062 | 9,339, 10,322, 11,960 | 0.94, 0.59, 0.70 | 612, 625, 619 | 12.1, 11.9, 11.9 | 74, 84, 83 |
| `clearing`, 100,000/s | 119, 104, 102 | 279, 205, 228 | 435, 276, 300 | 0.64, 0.12, 0.65 | 256, 255, 247 | 10.2, 10.3, 10.3 | 24, 24, 24 |

- `four-sites` agrees with the throwaway patch, which gave 155 / 195.
- In `site-lost`, site B fell silent each time. Acknowledgements paused for 400, 413 and 424, and the longest takeover was 3,656, 3,678 and 3,444. The five that remain must all vote, so the median rises.
- In `slow-machines`, acknowledgements had a p99 of 284, 282 and 284. So the slow servers alone look set to miss a goal of 250. It had 676 to 701 handoffs, and `with-stores` about 610 in 5 s less.

`clearing` looked slower than in earlier measurements, so it then took turns with `d94c1eb` on a second host. They are level. The old lab reports no stolen time, so its figures are from `/proc/stat` over the whole run.

| Second host | p50 | p99 | Cores stolen | µs an event |
|---|---|---|---|---|
| `clearing`, 100,000/s, at `d94c1eb` | 140, 81, 84 | 625, 127, 132 | 2.5, 0.06, 0.2 | |
| The same at `e799889` | 88, 79, 83 | 143, 123, 129 | 0.53, 0.03, 0.05 | 233, 227, 231 |
| `width/payments`, 15 s | 42, 38, 38 | 71, 61, 61 | 0.89, 0.04, 0.03 | 609, 639, 635 |
| `with-stores`, 12 s, with a tenth of the workers at 17 Mbit/s | 40, 34, 38 | 10,486, 10,404, 9,912 | 0.88, 0.02, 0.08 | 646, 677, 670 |

The second run of the last row failed, with 184 events that were still waiting at the end.

That host was also offered 450,000 events/s for 8 s, to look for [a false loss](../bugs/testing/lab-false-alarms.md). With `overtime=1s`, `d94c1eb` carried 123,000, 228,000 and 233,000 a second, with 5.3, 4.5 and 0.1 s stolen, and reported the false loss in the first. `e799889` carried 228,000, 223,000 and 231,000, and with the usual overtime 225,000, 221,000 and 235,000. Under 0.1 core was stolen in those six, and all passed.
