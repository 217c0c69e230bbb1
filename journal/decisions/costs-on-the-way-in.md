# What an event costs on its way in

This is about the way from a producer up to execution. The aim was half its cost. **It was missed:** relays cost a fifth less, and the whole about 1% less, which is inside the spread of runs. What stands in the way is below.

Costs are core-µs an event, and latencies are p50 / p99 in ms. Whole clusters ran for 10 s on 32 idle EPYC cores, in turn, with each change behind a switch in one build. Under 0.2 core was stolen.

## Where the time goes

These are profiles of `clearing.toml`, with three processors for a broker and one for a relay.

| Cause | Brokers at 100,000/s | Relays | Brokers at 400,000/s | Relays |
|---|---|---|---|---|
| SHA-256 | 12.0 | 0.5 | 8.8 | 0 |
| Signatures | 12.0 | 0.7 | 3.4 | 0.2 |
| Socket calls | 9.1 | 5.4 | 4.3 | 3.1 |
| AES | 4.8 | 6.0 | 4.1 | 3.3 |
| Copies, with their misses of the cache | 4.5 | 1.7 | 5.9 | 0.9 |
| Allocation and collection | 6.5 | 0.6 | 4.6 | 0.3 |
| Disk calls | 2.4 | 0 | 2.6 | 0 |
| The scheduler | 2.0 | 0.7 | 0.2 | 0.2 |
| All else | 17.1 | 2.3 | 8.7 | 0.8 |
| All | 70.4 | 17.9 | 42.6 | 8.8 |

The first pair is from before these changes, and the second from after. The last row but one is spread over hundreds of functions.

A payload byte is passed over 14 times between a relay and one broker's disk:

| Passes | What they are | µs for a KB, alone |
|---|---|---|
| 1 | SHA-256 | 0.68 |
| 2 | AES, each way | About 0.3 each |
| 2 | The kernel's copies, each way | About 0.3 each, with TCP |
| 2 | Clearing the frame, and copying into it | 0.07 to 0.11 for both |
| 5 | Copies in and out of TLS's buffers, within the cache | About 0.02 each, by estimate |
| 2 | The copy for the disk, and its checksum | 0.2 for both |

So seven members need 13 µs for hashes, ciphers and the kernel, and all our copies take about 3. With this Go's SHA-256 and AES, and TLS as the record layer, the bytes are within a third of their floor. Signatures and frames go with the number of batches and blocks, which buy the latency.

## Each change

| Change | Measured by | Without | With |
|---|---|---|---|
| A relay takes its own member's producers on trust | Relays at 100,000/s. The short hashes are in this step too, and are next to nothing of a relay | 18.3, 19.3, 18.8 | 16.6, 16.6, 17.0 |
| Sockets ask for CUBIC before they open | The same | 16.6, 16.6, 17.0 | 15.0, 14.7, 14.9 |
| | The kernel's timers for pacing, a second, with four members at 40,000/s | 2,845 | 0 |
| Short messages are hashed with their padding in place | ns for 33, 65 and 101 bytes | 101, 152, 145 | 78, 119, 115 |
| | Brokers at 100,000/s | 72.5, 76.0, 75.2 | 74.5, 74.5, 77.2 |
| All three changes | All processes at 100,000/s | 154, 162, 159 at p99s of 68, 72, 72 | 157, 156, 157 at 70, 72, 73 |
| | `with-stores.toml` | 255, 264, 264 at 35, 35, 35 | 260, 254, 270 at 35, 35, 39 |
| | Its relays | 19.1, 19.5, 19.7 | 16.7, 16.4, 17.1 |

The short hashes show only in [the voter's benchmark](room-in-the-voter.md#a-second-pass).

### The relay's trust

Every broker checks every batch, so a relay's own check only keeps its bundles from being refused. It now checks the first 16 batches of a connection from its own member, and after that takes even the hash from the frame's head. Batches whose trailer has more than a date, and all of other members' and participants', are always checked. A producer sends the hash only once the relay asks, since an older relay would hang up on so long a head.

[This was rejected once](signature-tables.md#fewer-checkers-which-were-not-built), because one stolen or faulty key could hold up its member's appends. A broker refuses a bundle by hanging up. So whenever a broker's connection ends, the relay checks all that it has outstanding on trust. If a batch is bad, it logs the producer, drops its producers, opens a new stream after 250 ms, and trusts nobody until it restarts or an era opens. So such a key can upset each of its own member's relays once. A hostile broker that hangs up often can only bring back the old cost.

`TestABadBatchOfATrustedProducerCostsARelayItsStreamOnlyOnce` spoils a signature, an event, a layout and a hash, with stores and without.

### Pacing that outlived BBR

`perf` showed a relay starting timers inside `tcp_write_xmit`, though its sockets had [asked for CUBIC](site-return.md). They asked once they were open, and a connection that has begun under BBR keeps the kernel's pacing. So each bundle's packets were spread out, with a timer between them. Diallers and listeners now ask first. Listeners also stop offering multipath TCP, which Go does by default and no dialler of ours uses.

This matters only where BBR is the machine's default. A caller's own dialler still gets CUBIC late. On loopback no latency changed. Its effect between machines and across sites was not measured here, and unpaced bursts can lose more packets in a shallow buffer.

## Fewer processors

The lab gives a broker 8 of Go's processors, a store 4 and a relay 2. These runs had 3, 2 and 1. That is no gain for the product, and it was not kept.

| One pair each | As it is | Fewer |
|---|---|---|
| 100,000/s; the first paid for fresh memory | 177 at 51 / 88 | 155 at 49 / 76 |
| With stores | 331 at 26 / 40 | 284 at 25 / 37 |
| 350,000/s, in memory | 86 at 132 / 440 | 82 at 136 / 274 |
| 400,000/s, in memory. Both fell behind | 89 | 78 |

## The whole load on one machine

**400,000/s still falls behind.** With the fewer processors and data in memory, four runs cost 78 to 85 µs, against 83 for one of the build before, and 32 cores allow about 75. With the lab's own processors, 350,000/s had 132 / 440 and 300,000/s had 105 / 533, which settled near 200 after six seconds. Five more such runs lost 10 to 16 cores to the host, and show nothing. Three last pairs at 300,000/s do not compare either, since the build before fell behind each time with 2 to 6 cores stolen. This one had 146 / 410 and 110 / 251 at 95 µs with 0.6 stolen, and fell behind with 4.5.

From 350,000/s a broker also spends 3 to 5% on filling its spool, since its cache of 512 MiB then holds little more than a second.

## What did not pay

| Idea | Result |
|---|---|
| Frames in memory that is not cleared first | Slower: 87 to 92 ns a KB against 62 to 70 for frames of 400 KB, and the same for 20 KB. The clearing fetches the lines that the copy needs |
| Pools of bundles with counted references (on paper) | A bundle is kept for 2 s, so a pooled buffer is as cold as a new one, and the row above is its best case. It would save some collections, about 1 µs, and a wrong count would put wrong bytes on a disk |
| Writing to the disk straight from the frame (on paper) | The copy is 2 to 3% of a broker, and the checksum would inherit its misses |
| Eight short hashes laid out first, and then run in turn | 63, 104 and 91 ns. That is 15% more of a part that did not show |
| `Encode` by its fields' offsets, with `unsafe` and no reflection (`ad693238`, on `lost/encode-by-offsets`) | 5,000 sessions took 2.8 ms and not 3.8, and a whole state with 4,096 lanes 11 and not 16. That is once a checkpoint |
| No check of batches in bundles that are pulled by an ordered hash (on paper) | 0.8% of a store on the worst day |

I first took the copy into a frame for 12% of a broker. It was the first touch of a fresh virtual machine's memory, [as once before](load-steps.md#fresh-memory).

### Three checkers

With four of seven brokers simply skipping each stream's batches, and no protocol, brokers took 69.2, 69.7 and 72.9 µs against 75.7, 74.8 and 75.4. All processes took 147, 148 and 155 against 157, 156 and 157. So the most that it could save is about 5 µs at brokers. By the profiles, that is 1.5 at 400,000/s on one machine, and 3 at stores at full size. It was not built, since no form of it keeps that gain at the same tail.

| Form | Why not |
|---|---|
| Reports say who checked, and a bundle needs f+1 checkers | A leader proposes at five reports of seven. Those include a stream's three checkers 10 times in 35, or three of four 25 times in 35. So a block waits for the slowest broker, or most bundles wait a beat. Only five checkers avoid that, and they save half as much |
| The same beside two liars | 25 streams in 35 have a liar among their three, so the liars choose the gain |
| Checkers tell their peers at once. A broker that has heard from f+1 when its write ends skips its own check | This needs no new rules and adds no wait. But with stores the word must go through two voters, and a voter has no room to check in its store's place. In memory the write ends before the word comes. A restart would have to check all loose bundles again |

The last is the one to try, for members without stores and with real disks.
