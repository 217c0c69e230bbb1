# Tables for keys that sign often

## The problem

Signatures took 5.3 of 24 busy cores in the clearing scenario at 100,000 events/s, more than any other cause. Nearly every check is under a key that signs many times a second: a broker's, a relay's, a producer's or a worker's.

Tables had been [tried and deleted](delivery.md#why-the-tables-went). They used the library's constant-time multiplication, gained 6 µs at most, and made a second verifier with which brokers could disagree.

## Options

These are µs for each signature, from `go test ./internal/format/comb -bench .` on a crowded EPYC, with warm caches.

| Option | Alone | Among eight |
|---|---|---|
| The library, with an expanded key | 23 to 32 | Not measured again |
| Signed combs, on the field of `filippo.io/edwards25519` | 16.5 to 17.4 | About 14 |
| **The same on the field of `cloudflare/circl`** | 12.7 to 15.7 | 8.7 to 12.2 |

I expected 10 from the first field. Its five limbs of 51 bits need 25 multiplications where the other's four need 16. A check is 56 additions and 15 doublings of points, or about 510 multiplications in the field,
and an inversion of 265 more that up to 16 checks share. At the 9 ns that one took here, the floor of this design is 7 µs alone and 5 in a batch.

These were left on paper:

- Twice the combs would save 8 doublings, about 0.8 µs, for twice the memory.
- Comparing only y would save the inversion, but would accept a signature whose R is negated. A test now makes one.
- Checking a commit's vouchers together would save two inversions, about 0.3% of a broker.
- Signing stays the library's, at 11 µs. It handles secrets, and is under 1% of all time.

## Why brokers cannot disagree

The table never refuses. It confirms a signature only if s is reduced and R is the canonical encoding of [s]B - [k]A, and ZIP-215 accepts every such signature. All else goes to the library, as before.
The comb takes k modulo the group's order, which for a key with a part of small order moves the sum by a point that the cofactor removes. So a bad signature now costs both checks, about half as much again.

The tests give each case to the key with a table and without: all 196 pairs of small-order encodings, keys of mixed order, every changed bit, an unreduced scalar, and the fuzzer's inputs.

A model that did not write the code compared it with the check of `d94c1eb`, in `TestTablesChangeNoVerdictOfTheBuildWithoutThem`. One long run had 100,000 batches, with keys and nonces of small and mixed order, and a near miss in half. No verdict differed.

## What it costs

A table takes 24 KB and 160 µs to make. A key earns one with 16 good signatures while it is among the latest 4,096 keys, so a process has 100 MB of them at most for each cluster or `Client`. With more keys than that in even use, none
earns a table, and checks cost what they did. Clients share only the table of the base point, which is a constant.

## What it gained by itself

Runs of 11 s on a quiet 32-core machine, in turn, each on top of the change to [wake-ups](wake-ups.md). Figures are p50 / p99 in ms, and µs of all processes for each event.

| | Without | With |
|---|---|---|
| Clearing at 100,000/s | 87 / 136, 81 / 138, 88 / 134 | 76 / 118, 72 / 119, 73 / 124 |
| µs | 232, 230, 232 | 210, 226, 219 |
| Blocks a second | 25, 27, 25 | 27, 31, 29 |
| With stores at 40,000/s | 37 / 61, 32 / 53, 34 / 56 | 33 / 52, 31 / 52, 31 / 53 |
| µs | 598, 605, 597 | 589, 593, 593 |

The pace of that build spent part of the saving on more blocks. In a running cluster a fifth of a check goes on fetching the table's rows, which are rarely in a cache.

## Wide tables, which were taken out

Checks were still 14% of the clearing scenario at 100,000/s. Most of a table's rows miss the cache whatever its size, so I expected a larger one to cost only memory. These are µs for each of ten checks under 300 keys, with the cache disturbed in between. They are the tenth percentile of two runs on a crowded machine.

| Teeth, combs and rounds of a key, and of the base point | KB | Additions and doublings | µs |
|---|---|---|---|
| 8, 2, 16 and 11, 2, 12, as before | 24 and 192 | 56 and 15 | 8.7, 12.2 |
| 8, 4, 8 and 12, 3, 7 | 48 and 576 | 53 and 7 | 8.1, 11.5 |
| **9, 4, 7 and 12, 3, 7** | 96 and 576 | 49 and 6 | 7.4, 7.4 |
| 9, 7, 4 and 13, 5, 4 | 168 and 1,920 | 48 and 3 | 7.6, 7.8 |
| 12, 3, 7 and 14, 3, 6 | 576 and 2,304 | 39 and 6 | 7.2, 8.2 |

The shapes in bold have 252 digits, one fewer than the group's order needs, so one factor in 2^127 went to the library. Digits came from the factor or its negative, whichever is odd.

Wide tables for all 4,096 keys would take 400 MB, so at most 512 were widened. These ran in turn for 10 s on 32 cores. The parts are seconds in profiles of 7 s.

| | Before | After |
|---|---|---|
| Brokers' checks | 9.2, 9.3, 9.0 | 7.7, 7.9, 7.8 |
| Relays' | 1.3, 1.5, 1.3 | 1.3, 1.3, 1.2 |
| Clients', less the making of tables | 6.8, 7.4, 7.2 | 6.7, 6.2, 6.0 |
| Clients' making of wide tables, which happens once | | 1.0, 0.8, 0.7 |
| µs an event | 198, 196, 187 | 198, 183, 180 |
| p99 in ms | 124, 100, 101 | 109, 141, 145 |
| Cores stolen | 0.6, 0.7, 0.1 | 0.3, 1.4, 2.0 |

That build widened a table at its 64th signature, so all 510 clients did so together, which may be part of its worse tail. The next went by chance. It ran for 12 s with one beat, on a host that stole at most 0.1 core:

| | Before | After |
|---|---|---|
| Brokers' checks, in profiles of 9 s | 10.3, 9.7, 10.2 | 8.6, 8.3, 8.9 |
| Clients', with 0.5 for making tables | 8.7, 8.2, 8.3 | 8.6, 7.8, 8.4 |
| Brokers' µs an event | 85, 76, 77 | 77, 76, 77 |
| Clients' | 65, 63, 64 | 66, 65, 66 |
| All | 170, 159, 161 | 162, 161, 163 |

The first run also paid for fresh memory. **A broker's check took 14% less, and its event cost the same.** The likely cause is that the tables push other data out of the cache. So they went, and are in the history, in the commit "Widen the tables of the keys that sign most". The lesson is that a part of a profile can shrink while the whole does not.

Keeping a check's 8 KB of scratch in a pool, and off the stacks of hundreds of readers, gained nothing. Clients' checks took 8.2, 7.2 and 8.7 s without it, and 7.3, 8.2 and 7.7 with it.

## Fewer checkers, which were not built

Brokers' checks of batches are about 5% of that scenario, and 6% of a store at full size. Relays' are 1%.

| Idea | Gain, by estimate | Why not |
|---|---|---|
| Three of seven brokers check each stream, and say so in their reports | 2.5% | A bundle would wait for the slowest of three, and not the fifth of seven. One dead checker needs a timer, and a second pass over bundles that a store has let go. WRITEs for eager bundles would need a second set of bits |
| Five of seven check, and nothing is said | 1.3% | Any quorum then has three checkers, so no format changes. But a bundle can wait across a change of voters, after which others skip it, and four that skipped and a liar are a quorum. Honest brokers would also pass on forged bundles, for which their peers cut them off |
| A relay takes its own member's producers on trust | 1% | One stolen or faulty producer's key could then have the relay's bundles refused, and hold up all of the member's appends. [A later form](costs-on-the-way-in.md#the-relays-trust) bounds that |

With any of the first two, more than f liars could also have a forged event appended, where now each honest broker refuses it.

## Eight at once, which was taken out

With tables, checks still took 1.23 of 10.7 cores in a profile of the clearing scenario at 60,000 events/s. AVX-512 IFMA multiplies eight pairs of the field's elements in about the time of one. Each lane summed one signature, or with four signatures or fewer, some of one's combs. Three routines were in assembly, and the formulas stayed in Go. A test compared the routines with plain numbers at the limits of their limbs.

| µs for each signature, warm, on a crowded EPYC | Alone | Among three | Among eight |
|---|---|---|---|
| Before | 12.7 to 15.7 | Not measured | 8.7 to 12.2 |
| Four combs, shared out among the lanes (`0520c925`) | 9.3 to 10.3 | 5.0 | 3.5 |
| Sixteen smaller combs, and one signature at a time | 6.7 | Not measured | 5.2 |

The last reads 80 rows of its tables and not 56, and in a running cluster those are misses of the cache. An inversion by a binary GCD took 2.0 µs against 2.8, which was not worth its lines.

By those figures it would save about 5% of the clearing scenario, which was not timed. It went because the project gets its speed in Go and on well-kept libraries, and because brokers on different processors would have checked by different code. Our separate machines had no AVX-512 anyway. A quicker choice of rows, which came with it, showed no gain by itself in three noisy pairs. What stays is that a proof's f+1 roots are checked together, and share one inversion.

Each client also spent about 3 ms on slow checks just as its load began, and a broker checked a worker's commits slowly for twelve seconds. The first 1,024 keys now get tables at their second signature, which a hostile member can turn into 0.2 s of work once. That was not timed by itself.
