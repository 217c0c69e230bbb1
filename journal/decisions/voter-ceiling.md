# Lifting the voter's ceiling

The voter still chains and indexes every event, but in flat rows, and it makes checkpoints off its loop. That takes a quarter to a third off its work for each event and halves what it allocates, and changes no root, format or frame. Our own assembly for SHA-256 saved another third, and was taken out again. Moving the chains to the stores was weighed, and not built.

## The problem

The goal is 2 million events of 512 B a second, with voters of 8 cores that are two or three times as slow as our own machine. One machine had reached only 1.4 million tiny events. We also want 400,000 batches a second, and over half of one topic's rate with 65,536 lanes.

## The rooflines

These are by arithmetic, for 2 million events a second in batches of 50, with 16 stores.

| Resource | Each event | A second | The machine has |
|---|---|---|---|
| Into the voter | 44 B of manifest, and 3 of headers | 94 MB | 500 MB |
| Out of the voter | 13 B of rows and names, and 4 of results | 34 MB | 200 MB at least |
| The voter's disk | 56 B | 112 MB | Over 1,000 MB |
| The voter's SHA-256 | 3.7 blocks: 2 for the chain, 0.9 for the chapter, 0.5 for the batch, and the rest for seals and results | 0.27 core at 36 ns a block | 8 cores |
| The voter's memory | 100 B must be new: the manifest and the row | 200 MB | |
| A store's link | | 110 MB in and 80 out | The same as a voter's |
| A member's stores' SHA-256 | 22 blocks, since the holder and the home both hash the event | 1.6 cores | 64 cores |

So no link or disk binds, and the hashes are small. What we had was far above that. In a profile from seven real voters at 400,000 events a second, work that grows with events and batches took about 1.5 µs an event, and allocated about 500 B. Most of it was misses of the cache and the overhead of one call of SHA-256 at a time: 88 ns for one block, of which 36 is the block.

## The two designs

| Design | Gain | Price |
|---|---|---|
| Stores keep the chains and rows, and the voter only counts | Execution at 56 ns an event in a prototype, and a tenth of the bytes | New rules. Roots, checkpoints, seals, extracts and the archive all rest on the lanes' heads. A store's loss would take a part of the index with it, and an acknowledgement that covers heads would wait for a round trip to the slowest of 16 stores |
| The same work with less memory (chosen) | Below | About 250 lines |

The first saves at most two cores of eight on a machine that has them to spare, and nothing for each batch.

## Many hashes at once, built and removed

`proof.Many` took messages that do not depend on each other, and hashed them side by side in 230 lines of assembly. These are ns a message on an EPYC with AVX-512, from one run.

| Bytes | Alone | Two at once, with the SHA extensions | Sixteen at once, with AVX-512 |
|---|---|---|---|
| 33, a leaf | 88 | 33 | 29 |
| 101, a link of a chain | 135 | 62 | 41 |
| 540 | 399 | 221 | 127 |
| 1,052 | 695 | 396 | 239 |

I first wrote only the last. It then turned out that the quiet machine and the real cluster had processors without AVX-512, where execution gained just 10%. So the middle column is the one that counts there. Producers, relays, stores and workers hashed events with the same code. A lane's chain is serial, so 16 lanes took turns.

It went because the project gets its speed in Go on well-kept libraries, and because brokers that must agree would have hashed with different code of ours on different processors. Commit `bb3e596d` is the last that has it, and `e2ef76e1` removes it and nothing else. With the standard library, padding a message ourselves and reading the digest's saved state gave 93 ns for 101 bytes in place of 140. That is still a part of SHA-256 written again, so it was not used.

## Each step

`BenchmarkVoter` takes blocks of 10 ms through parsing, execution and the index with its checkpoints. Each cell has the µs of all three for a block, on one processor with AVX-512, in three alternating runs on a crowded machine. Steps that hash many at once have since lost that part.

| Step | 400 batches of 10 | 400 of 50 | 4,000 of 1 | Bytes allocated an event, with 50 |
|---|---|---|---|---|
| Before | 3,135, 3,613, 3,143 | 8,817, 10,227, 10,554 | 12,470, 15,108, 13,486 | 448 |
| Parsing and trees hash many at once, and an item takes 64 B in place of 112 | 2,958, 2,885, 3,412 | 9,294, 9,400, 8,987 | 12,052, 15,803, 12,415 | 376 |
| Execution writes rows of 56 B in place of entries of 136, and hashes chains, seals and results many at once | 2,047, 1,986, 1,857 | 4,886, 5,441, 6,144 | 7,997, 7,043, 9,300 | 289 |
| A chapter is written from its chunks, and never joined | 1,969, 1,714, 2,057 | 5,532, 4,713, 5,833 | 8,981, 8,082, 8,978 | 222 |
| A bundle's sessions are fetched from memory together | 1,605, 1,716, 1,892 | 4,963, 4,660, 4,757 | 6,728, 5,475, 5,843 | 220 |

A later set of runs shows what is left without the assembly, and so what that gained by itself.

| Build | 400 batches of 10 | 400 of 50 | 4,000 of 1 |
|---|---|---|---|
| Before | 3,402, 3,499, 3,413 | 9,881, 11,614, 11,546 | 13,723, 16,317, 14,064 |
| With the standard library (kept) | 2,463, 2,879, 2,404 | 7,348, 8,024, 7,452 | 11,430, 10,911, 9,945 |
| With the assembly | 1,718, 1,615, 1,608 | 4,130, 4,849, 5,134 | 6,562, 6,192, 6,524 |

A result is also hashed once now, for both its tree and its session's next result. The first step took parsing alone from 1,100–1,290 µs to 710–740, and the third took the index from 1,800–2,170 to 1,520–1,790. Neither shows clearly in the sums. My first try at the last step read too few of a session's lines, and gained little.

With those gone, real voters showed the loop that sends rows to homes at 195 ns an event, which would have made it the busiest. It now writes its columns straight into buffers that it keeps, and encodes a bundle's name once for all homes. One home's block took 103, 82 and 108 µs before, and 28, 29 and 37 after.

On real machines at 400,000 events a second, the mean time from a block's being ready to its signed root was 2.1 ms before these steps and 1.4 to 1.9 after. Those were two different clusters, and the second had the assembly.

## Pauses

A checkpoint made the loop wait for the index, and then copy every lane for the next chapter, which took about 4 ms with 65,536 lanes. Both now happen off the loop. A snapshot made one allocation for each session, and now makes one for all. Each block also counted the lanes that have events by reading them all, and copied the ends of every topic that it touched in case a mark fell. The count is now kept, and the ends are worked out only near a mark. None of these was timed by itself.

## Many lanes

With 256 topics of 256 lanes and 200 MiB of retention, each 25 MB of events brings a checkpoint and a summary of about 17 MB. They were made and written one after another, and execution stops when three wait. So the state is now encoded, and the chapter laid out and hashed, while the one before is written. Only the hash of the last chapter is filled in afterwards. The summary is no longer parsed and hashed a second time.

On the quiet machine, `BenchmarkTopics` kept 47 to 51% of one topic's rate before, or 41 to 49% where every event changes the topic. With the state encoded early it kept 54 to 60%, and 50 to 59%. One topic's own rate was 392,000 to 413,000 events a second before, and 359,000 to 406,000 after, so a part of that gain is noise in the divisor.

## On real machines

These are single runs of `width/two-million.toml`, with 16 stores a member and without the assembly. The goal of a p99 of 100 ms at 2 million was missed.

| Offered a second | Carried | p50 / p99, ms | Each voter's cores | The loop of execution, in the last part of the run |
|---|---|---|---|---|
| 1.2 million | All | 60 / 99 | 1.9 to 2.6 | 16 to 30% busy on six, and 85% on one whose host took 4 of its 8 cores |
| 2 million | 1.95 million | 110 / 1,004 | 2.1 to 2.9 | 19 to 35% on five, and 54 and 59% on two whose hosts took 3.3 and 1.8 cores |

So a voter that has its processors has room for about three times the rate, and the loop that feeds homes was at most 14% busy. A voter whose host stops its processors is much slower, I think because a block waits for every piece that a stopped processor has begun. At 2 million, the mean event waited 47 ms for its block, 42 in its producer's buffer and 17 for execution. Blocks came only 40 times a second, so each took long to execute. I did not trace why they were so far apart.

## What did not pay

Execution of 20,000 events on eight processors is about 1.1 ms of chains, 0.5 of judging and 0.5 of filling rows. On the crowded machine it took 2.2 to 2.9 ms in five runs. Six processors for the chains in place of four gave 2.8 to 3.0, and filling the rows side by side as well gave 2.1 to 3.1. Neither was kept.

## Not built

| Idea | Why not, on paper |
|---|---|
| The index keeps each block's rows, and does not copy them | About 2% of a voter. The rows would be gathered twice at the checkpoint in place of once, and extracts would need a second way to add rows |
| Heads and their trees in pages, copied on write | With 2,000 events a block in 65,536 lanes, half the pages would be copied anyway |
| The voter takes a batch's hash from its store | 15 ns an event, for the only check that a manifest's leaves are those that were ordered |
| Summaries that leave out what the state has | A new format of chapters, for a cost that is 7% at the default `checkpoint_bytes` |

## How it was checked

These changes left the recordings of all five versions of the rules as they were. Once, 450,000 random events went through the builds before and after, under the fourth and fifth rules, with repeats, several topics and cuts. Every root, snapshot and chapter was the same.
