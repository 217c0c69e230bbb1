# What a delivery costs

The goal was to halve the cost of everything from an executed block to the accepted commit. **It was missed by far.** Clients got about 4% cheaper, and servers by less than these runs can show. This entry says where the rest goes, and what it would take to remove it.

## The problem

One profile of `clearing.toml` at 100,000 events/s gave 189 µs an event, of which about 66 were this path's. These are its larger parts:

| Part | µs an event |
|---|---|
| Brokers' writes, with TLS, most of them deliveries | 11.5 |
| Workers' checks of signed roots | 8.1 |
| Workers' hashing, comparing and bookkeeping | 8.0 |
| Commits, at both ends (from a smaller run) | About 7 |
| Clients' scheduler | 7.2 |
| Clients' allocation, and their collector | 6.5 and 2.8 |
| Clients' socket reads, and decryption | 4.0 and 2.2 |
| Brokers' feeds | 3.7 |

A frame has about 13 events, and finds its worker's code and data out of the processor's cache. So a signature that takes 13 µs in a benchmark took 36.

## Which signatures are checked

| Option | Verdict |
|---|---|
| Each frame's, as it arrives | As before. With stores a worker has four sources, and needs three |
| **The f+1 that an event is about to rest on, together** | Chosen. A spare's root and those of heads that a later one has overtaken are never checked |
| None, until two copies differ | Not built. It would save 6.5 s of the clients' time in the runs below, or a tenth, and 16% of workers' on separate machines |

The last lets no false event through, since TLS says which member sent a copy. But promise 3 says *signed* copies. And a link shows only a broker's certificate from the member's CA, where a signature shows its present key and era.

A head that has not been checked still counts towards adding a spare, since a liar could have signed it anyway. It convicts nobody until its signature holds, because an honest broker of another era sends just such heads. Evidence takes only checked witnesses.

## What was built, and what each part gained

Three alternating pairs of 12 s on a 32-core virtual machine, with under 1.1 cores stolen. Both sides are one commit, with and without these changes. Both had vector code for SHA-256 and Ed25519 that was taken out afterwards, and which favours checks in a batch. The parts are seconds of a 9 s profile.

| `clearing.toml` at 100,000/s | Before | After |
|---|---|---|
| p99 in ms | 131, 116, 105 | 101, 113, 108 |
| Blocks a second | 26.9, 29.2, 30.6 | 30.6, 30.7, 30.7 |
| µs an event | 189, 192, 197 | 182, 193, 194 |
| Clients' part of that | 75, 82, 84 | 75, 79, 81 |
| Roots, checked three together | 8.4, 9.0, 9.6 | 6.3, 6.9, 6.5 |
| Reading frames, into lent buffers of which one copy is kept | 2.6, 2.5, 2.4 | 1.1, 1.1, 1.3 |
| Allocation and the collector, by the same change | 6.8, 7.5, 7.9 | 5.2, 4.8, 5.8 |
| Growing stacks, with handlers on goroutines that are used again | 0.6, 0.8, 1.0 | 0.3, 0.3, 0.3 |
| The scheduler, though a handler's goroutine now drives the loop | 7.2, 7.6, 7.7 | 8.3, 8.3, 8.9 |

| `with-stores.toml`, with a 6 s profile | Before | After |
|---|---|---|
| p99 in ms | 39, 49, 48 | 42, 45, 44 |
| Clients' µs an event | 101, 104, 106 | 92, 102, 101 |
| Stores' | 167, 170, 173 | 160, 173, 173 |
| Roots, three of four | 1.9, 2.6, 1.9 | 1.0, 1.3, 1.2 |
| Taking pushed events, which now bring their digests | 0.49, 0.62, 0.50 | 0.11, 0.08, 0.14 |
| Gathering a block, with one look-up for each bundle | 0.63, 0.83, 0.83 | 0.61, 0.47, 0.37 |

I had expected the clients to lose a third. Checks in a batch share an inversion, but not their tables' cache misses. And part of what was saved came back as threads that slept and woke more often.

A sibling's digest is as good as the home's own: all stores hold the same key, and the sibling took it from memory moments before. The voter's running hash still checks it. Bytes that were damaged after that would not lead to the signed head, which is true, so a consumer would leave the source and accuse nobody.

Three more were not timed on a quiet machine:

- **A delivery is decoded without the library.** Doing only its parts gained next to nothing, since the library's cost is mostly for each message. With the root too, decoding went from 3.3% of clients' time to 2.3%, in one pair of runs.
- **A handoff visits only the workers that it changed.** With 3,000 workers on separate machines and lanes moving in most blocks, such visits took 8% of a voter's time and 3% of a store's, partly ahead of the block's events.
- **One late timer asks for no pause.** A single stop of 12 ms had a worker ask for 16 ms between frames. It now takes two late timers among three. On busy virtual machines about 5% of events still waited 8 ms or more at their homes, after they were gathered.

## What failed

| Idea | Result |
|---|---|
| Encoding deliveries without the library | It took a fifth of a frame's making, before and after. Taken out |
| Brokers check a commit's vouchers in one batch | 0.2 µs an event, but false vouchers then cost up to 15 checks, and broke the bound on a member's cost. Taken out, for the second time |
| `TCP_QUICKACK` off, to halve bare acknowledgements | It did on a bare socket. On real connections they were 0.53 of frames already, since each end writes now and then, and became 0.49 |

These were left on paper:

| Idea | Why not |
|---|---|
| A standing spare that sends only heads, and whose home gathers nothing | About 5% of stores' time and 15% of their bytes. The frames would remain, it could not vouch, and `copies = full` would mean less |
| A frame for every second block | The same wait as blocks at half the pace, which save more |
| Half as many commits | About 3.5 µs an event, but a kill would repeat twice the events |

What is left is a frame from each source for each block: a write, a wake-up, two reads and a signature. Only fewer blocks, fewer sources or a weaker promise would halve that.

## An idle broker

With no events, on a crowded machine, a broker took 7.5% of a core beside 300 workers, and 9.4% while they came and went. **Beside one worker it took 4.6%,** on seven blocks a second, reports, pings and relays. Each is the mean of seven brokers in one run.

So the goal of 5% leaves nothing for workers, and is missed. Their 3% is 400 statuses and 330 heartbeats a second, at about 16 µs a write. Statuses are how a worker finds a frozen or stale source within a second, and heartbeats renew its lease, so neither can be much rarer.
Joining the two would save about 1%, and only without stores. [Heartbeats stay on voters](wake-ups.md#heartbeats-stay-on-voters).

## 3,000 workers

At 400,000 events/s on 4,096 lanes and separate virtual machines, the build before these changes had a p99 of 10 s, and lost 186 lanes. Its machines had 270 workers each, and fell seconds behind as the load began.
A later build with them, and with more client processes, lost none, but had a p99 of 2.6 s. Its hosts lost 109 cores to other tenants, and acknowledgements were as late. So the goal of 100 ms has not been shown.

## A second attempt

The goal was again half, and **it was missed again:** about a tenth came off with stores, and nothing that shows without. These are three runs of each build in turn, of 8 s on 32 idle cores. With stores, each worker had a process of its own. Figures are µs an event.

| Build | `with-stores.toml` | Its stores | Its workers | Its p99 in ms | `clearing.toml` at 100,000/s |
|---|---|---|---|---|---|
| Before | 327, 309, 327 | 124, 125, 130 | 84, 65, 71 | 43, 37, 49 | 182, 161, 172 |
| [A loop's own timers](timers.md) | 295, 298, 313 | 117, 122, 126 | 65, 63, 65 | 37, 41, 41 | 171, 166, 164 |
| **And the two changes below** | 282, 294, 295 | 114, 117, 119 | 60, 62, 62 | 36, 42, 37 | 164, 177, 172 |
| And the compiler guided by a profile | 318, 323, 310 | 122, 127, 123 | 79, 72, 67 | 44, 41, 40 | 182, 173, 181 |

Each of the two changes touches one column, and is worth about 4% of it:

- **A store pushes once a beat.** A beat's first bundle had gone at once, and the others in a second frame. All now wait as long as those did.
- **A spare's copy is not hashed.** Only copies of unverified events were compared, so the fourth was hashed whole. One that goes from one verified head to another now takes its digests from those events. Nothing rests on its bytes, and a false head is still convicted.

Two more were not timed. Reading the clock for each lane's credit took 1.3% of a worker with 17 lanes, and forgetting missed keys at each call of a plain topic 0.6%.

I had expected 3% from the guided compiler, since the profiles are flat. It cost 6%, and I did not find out why. Its profile came from two smaller runs on a crowded machine. It is in the history, as the commit "Guide the compiler by a profile".

### What stands in the way

A payload byte passes these, for each copy that a worker gets through a home:

| Place | Copies in the process | Through the kernel | Ciphers | Hashes |
|---|---|---|---|---|
| The store that has the bundle | 3 | 1 | 1 | None more |
| The home, in and out | 2 or 3, and 3 | 2 | 2 | None |
| The worker | 2 or 3, and one more for the first copy | 1 | 1 | The first copy only |

No pass is left that proves nothing, but for TLS's own buffers. Those are in the processor's cache, and took 2% of a store at full size. The dear copies are the first touch of cold memory, which any design has.

On one machine the whole feed is 5% of a broker, and the whole path about 27% of all processes. At a worker, hashing, signatures, decryption and the kernel's reads are a quarter, and the scheduler a fifth. No other function has 4%. So halving it takes half the frames, which is the pace of blocks.

| Idea | Why not |
|---|---|
| A spare that is ready, and sends only when asked | At full size the first and third of four copies were 2.7 ms apart. With exponential lateness, a worker that asks after 4 ms does so for 29% of blocks, and events wait 1.9 ms more. That saves about 6 µs, by estimate. If its home gathered nothing, the asks would double that home's frames |
| A spare that sends at every third block | About 9 µs for 1.5 ms, by the same model, and up to 16 ms more for the events that need it. It is a better trade than rarer blocks, but no better tail |
| Waking a worker only for its last copy, by `SO_RCVLOWAT` | About 4 µs, by estimate. Sources could no longer be timed |
| Handlers on the reader's goroutine | It saves a wake-up, but a handler may block |
| Deleting turns and the worker's pause | Neither acts in the main job while machines have time to spare, so it saves nothing. With [free blocks](free-blocks.md), only turns bound a home's frames beside thousands of workers |
| Keeping a claim's memory for the next | The benchmark of three copies showed no fewer allocations. Taken out |

The larger gain was in [which sources a worker has](lagging-sources.md).

`TestBundlesShareFramesForLongerWhereOrderingIsSlow` now expects the first bundle to wait too.
