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
