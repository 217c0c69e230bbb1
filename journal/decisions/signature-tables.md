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
