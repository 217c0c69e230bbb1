# What a frame costs in wake-ups

## The problem

In the clearing scenario at 100,000 events/s, the scheduler took 3.3 of 24 busy cores, and socket calls 2.8. An idle broker beside 300 workers took 17% of a core.

A frame woke a thread for its reader, another for the loop, and a third for a new goroutine that wrote the answer. Each thread that Go wakes, and that finds work, wakes one more. Each system call of an idle process also wakes
the runtime's monitor, which then polls every 20 µs for a millisecond or more. That is why a voter used 0.6 core, and a store 0.4, under any traffic at all: they paid for about 100 blocks a second,
each a few dozen frames and some syncs, and each of those began on a sleeping thread with cold caches. On a machine with no idle core, a voter of four members at 25 blocks a second used 0.26.

## What was built

- **A loop has no goroutine.** A reader queues the steps of all frames that it has at hand, and drives the loop itself before it reads again, for two turns at most. After 200 µs of queuing it wakes another, so a busy connection still checks and steps in parallel.
- **Small writes follow the turn,** on the same goroutine, once it has let go of the loop. They go to another after 200 µs or 24 connections. A function that works long after sending delays its own frames.
- **TLS never waits for a peer.** It seals into a buffer, which is offered to the kernel without waiting. What is left gets a goroutine of its own, so a stuck peer holds up nobody.
- **Socket calls go unannounced** to the scheduler, since none can block.

A prototype had a pool of writers for the whole process, and read and wrote the descriptor beneath any wrapper. That would have joined the bubbles of tests in made-up time, and passed by a user's proxy and the lab's delays.
So a socket says for itself whether it can write without waiting, and any other gets a goroutine for each write, as before.

Runs of 11 s on a 32-core virtual machine, in turn. Figures are p50 / p99 in ms, and µs for each event. The host took 2.5 cores in the first run with stores, and under 0.8 in all others.

| | Before | After |
|---|---|---|
| Clearing at 100,000/s | 101 / 253, 84 / 129, 92 / 148 | 87 / 136, 81 / 138, 88 / 134 |
| µs of all processes | 249, 237, 241 | 232, 230, 232 |
| µs of relays | 39, 33, 34 | 24, 25, 25 |
| With stores at 40,000/s | 51 / 123, 34 / 54, 37 / 63 | 37 / 61, 32 / 53, 34 / 56 |
| µs of all processes | 571, 619, 612 | 598, 605, 597 |
| µs of relays | 60, 61, 62 | 44, 43, 43 |
| Blocks a second | 64, 102, 89 | 89, 106, 99 |

I expected twice that. Relays, which have one loop and no disk, gained 28%. Brokers, stores and clients gained nothing that these runs can show. Scheduler, wake-ups and monitor were still a fifth of a voter's and a store's time,
since disk calls and posts between loops wake threads too. A disk call cannot stay on the driver's thread, because no other would then be watching the network. For the same reason, a long step can hold up a process's other connections until the monitor next wakes.

Two such posts were needless. A bundle's charge is followed at once by its step, and the executor wants peers' reports only to compare roots. Their call sites had about half of a voter's
direct cost of waking, and 40% of a store's. They now wait for the loop's next work. The gain was not timed by itself.

## Heartbeats stay on voters

An idle broker beside 300 workers sends about 930 frames a second: 400 statuses to consumers, 330 answers to heartbeats, 120 to other brokers and 60 to relays.

| Option | Verdict |
|---|---|
| Pass heartbeats through homes | Rejected on paper. It moves the frames to another process of the same member, and does nothing for a broker without stores. A dead home would look like a hang-up of all its workers, and commits would still reach the voter |
| Read heartbeats only on a timer | Rejected on paper. Go's poller wakes for any bytes, whether or not a goroutine waits for them |
| **Workers beat at common instants** | Kept. There are 18 in a period, by the calendar. A beat only ever comes earlier, so leases and silence are as they were, and a wrong clock loses only the saving |
| **A process's tickers drift into step** | Kept. A worker's 14 links each had a timer of their own |
| **Presence looks over its workers only when one could be overdue** | Kept. It made three passes every 25 ms, and now makes them about twice a second |
| **An unchanged certificate file is not parsed again** | Kept. That was 5% of an idle client |

These four were not timed one by one. **The goal of 5% of a core was missed.** In one pair of runs an idle broker went from 26% to 13%, but the host took 4.4 cores in the first and 0.6 in the second, and the later build had other changes too.
With the governor below, a quiet host gave 9% on two processors and 7% on one. The next step would be fewer statuses to consumers that have no subscription.

I have no steady figure for 3,000 workers. Started at once on one crowded machine, they overloaded it in all three runs, and a voter used 0.6 to 0.9 core, of which presence had 7% in the one profile. The last release did worse in one run of that.
Both builds then had lanes reported as lost. In the four that I opened, the lab had read the backlog whole, and another process held one to four later acknowledgements. A trace showed that a starved process records those after the reading has begun.

## Fitting the runtime

To cancel the machine's noise, three members of one cluster got each change, and three others did not. The machine was crowded. Figures are cores for each member, without and with.

| Change | Broker or voter | Its two stores |
|---|---|---|
| **Huge pages for the heap** | 0.343 and 0.323 | 0.49 and 0.44 |
| The same, with the members swapped | 0.300 and 0.293 | 0.47 and 0.42 |
| The same, without stores | 0.717 and 0.673 | |
| Two processors for a voter and one for a store, not eight and four | 0.263 and 0.230 | 0.39 and 0.33 |

Huge pages are kept for brokers and stores. Whole clusters, one pair of each shape on a host that took 4 to 10 cores, showed only 2 to 3%, with p99s of 184 against 163 and 104 against 99.
Four more pairs settled nothing, since the host took 8 to 16 cores in six of the runs. So their effect on the tail is not known.
The first touch of a huge page took 4.4 ms on this virtual machine, against 0.9 for as many small ones, and a kernel that is short of them may stop to compact memory. Libraries leave their caller's heap alone, and so does the lab's load.

The last row led to a governor that kept twice the processors that a server used, and doubled them when goroutines waited. It is in the history, in the commit "Fit Go's runtime to a server's load".
In the clearing scenario brokers took 94 and 92 µs with it, against 95, and the p99 was 343 and 192 against 184, on that busy host. The run of the last row had a p99 of 5 s. A block's work comes in a burst, which a mean over 100 ms cannot see, so it was taken out.

These were not built:

| Idea | Why not |
|---|---|
| Timer slack for the monitor thread | It needs a privilege, or a second exec. The monitor is down to 0.3 core of 24 |
| A decoder of our own for Protocol Buffers | About 3% of a broker by estimate, for a second reading of bytes on which brokers must agree |
| Pools for frames' buffers | Allocating them is 1 to 3%, but caches and handlers keep them for as long as they like |
| Skip the read that finds a socket empty | Go forgets the socket's readiness before each read, so a frame could be missed |

## What is left on the way to a held bundle

These are shares of a store's and a relay's time at 400,000 events/s on separate machines, before hashes and signatures were made cheaper.

| Cause | Store | Relay |
|---|---|---|
| System calls | 19% | 23% |
| Hashes and signatures | 21% | 17% |
| AES | 8% | 20% |
| Copies, and the page faults that they meet | 10% | 7% |
| The scheduler | 7% | 11% |

| Idea | Outcome |
|---|---|
| A batch grows in a buffer that is used again, and is copied once | Kept. Producers had allocated 2.3 bytes for each one sent. Its time was not measured by itself |
| Our own TLS records, on wide AES instructions | By estimate an eighth of a store and a fifth of a relay. Not built, since it would put secret keys through code of our own. A later Go may bring most of it |
| A goroutine that sleeps in an unannounced call, so that Go's monitor never parks and no disk call sets it polling | In two pairs on a crowded machine, a store's monitor woke 300 to 370 times a second and not 1,400 to 1,700, and took 2% of the store's time and not 9%. Not kept then: it rests on the runtime's inner workings, and a process whose threads were all in disk calls would wait up to 20 ms for another. [A later form](#calming-the-monitor) was |

## Calming the monitor

`perf` gave Go's monitor thread 9% of a store's time, which Go's own profiles leave out. The monitor parks when a process is idle. The next disk call wakes it, and it polls every 20 µs for as long as that call lasts.

| Option | Verdict |
|---|---|
| Writes through Linux's asynchronous calls, which need no thread | Not built. Durability would rest on a second path, and `io_submit` can block where no call may |
| Timer slack, set on all threads and taken back on all but the monitor | Not built. It fails in builds with cgo, and threads that the monitor starts inherit the slack |
| **A goroutine that naps in the kernel, 6 ms at a time, while the process is busy** | Chosen. Its calls are ordinary ones, so a runtime that works otherwise loses only the gain |

The process gets two more of Go's processors, for the sleeper and a disk call. One that has fewer than four is left alone. These are `with-stores.toml` for 12 s with profiles on, in turn on 32 cores:

| | Before | After |
|---|---|---|
| Stores' µs an event | 174, 168, 166 | 150, 159, 141 |
| Voters' | 121, 114, 111 | 111, 117, 105 |
| Servers' cores | 12.9, 12.4, 12.1 | 11.5, 12.2, 10.9 |
| p99 in ms | 71, 45, 45 | 46, 58, 40 |
| Cores stolen | 6.1, 0.9, 0.6 | 0.9, 4.0, 0.1 |

I then tried the hazard that had ended the first attempt. A busy program with four processors began 16 streams of blocking calls of 2 ms, while it echoed bytes. A slow monitor never sees one such call twice, so it frees no processor.

| Three runs each | Median echo in ms | Calls made |
|---|---|---|
| No sleeper | 0.2, 5.5, 5.3 | 16,200, 4,600, 4,600 |
| The sleeper | 0.2, 4.1, 4.2 | 16,800, 5,900, 6,100 |
| **It oversleeps while over two calls are under way, which rouses the monitor** | 0.2, 0.2, 0.1 | 16,500, 17,000, 17,200 |

So busy servers had that hazard already, which I had not expected.

## What is left at a producer

At full size, `Send` took 11% of the producers' machines. It now looks its topic up once for each configuration, and allocates its list of events at most once. In three pairs of different loads, its share of the clients' time fell from 10.7, 3.5 and 5.3% to 4.1, 3.3 and 3.5%. The whole cost of an event did not move by more than the noise.

The rest is spread thinly: 18% in the scheduler, 14% in writes, 9% in checking results, 8% each in signing and hashing, and about 15% in the lab's own load. All but the hashing and the load go with the number of batches, which is what buys the latency. These were not built:

| Idea | Why not |
|---|---|
| Skip the read that finds a socket empty, by staying within one poll and asking the kernel what is left | All reads are 5% of a relay, and a reset that came with the last bytes would be missed |
| Gather results for longer | By estimate 8% of a producer, for acknowledgements that come 5 ms later |
| Seal a bundle's seven copies on one thread | It saves wake-ups, but the last copy would leave half a millisecond later |

## Stray wake-ups

A build that counted frames by channel, and timers and posts by their caller, showed where wake-ups come from. These are frames a second, before [one beat](beats.md) joined batches, bundles and blocks:

| | `clearing.toml` at 100,000/s | `with-stores.toml` |
|---|---|---|
| Deliveries, statuses and vouchers | 27,200 | 11,000 |
| Credit and receipts | 1,600 | 400 |
| Batches, and their results | 10,600 | 2,700 |
| Bundles, and their results | 7,200 | 7,900 |
| The same between stores and voters, with word of each sync | | 14,300 |
| Pushes, and blocks to homes | | 3,800 |
| Agreement | 3,500 | 9,300 |
| Requests, and their results | 5,800 | 1,200 |
| Heartbeats, and their answers | 4,700 | 700 |

Hardly any two frames shared a write. Besides [those of commits](commit-costs.md), these were needless:

| Wake-up | Change |
|---|---|
| A store passed each of its voter's answers to a relay from off the loop, which woke a thread to write it | The reader drives the loop, and writes it itself. That is 3,900 wake-ups a second with stores |
| A lazy post's timer fired after the loop had run the post already, up to 20 times a second on each loop | A turn calls it off |
| Each of a worker's 21 links had a timer, and each timer that fires starts a goroutine | Ticks of one instant share a timer |
| Reading a frame allocated twice, to pass TLS as an interface | It passes a pointer |

None was timed by itself, since each is well under the 4% by which like runs differ. These were left:

| Idea | Why not |
|---|---|
| Threads of our own that wait in `epoll`, and run readers as coroutines | Go wakes no second thread for one ready socket, as I had thought that it did. It does so for timers and for several sockets. The rest would be about 3% with stores, by estimate, for a second poller |
| Keep the segment of bundles open between writes | About 1% with stores. Opening it each time is also how a server finds that its folder was removed |
| Write large frames on goroutines that are used again | Growing stacks is 0.2% of servers' time |
| Count a commit as a heartbeat | About 1%, but a lease would then wait for a block |
