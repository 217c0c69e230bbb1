# Every delivery's signature is still checked, with a table for each broker's key

## The problem

On one machine at 100,000 events/s, checking the roots of deliveries took 1.1 of the 22 busy cores. All single checks together, with results, vouchers
and votes, took 3.2. Nearly all of them are under the same seven keys.

## Options

| | For each signature | |
|---|---|---|
| The library, with an expanded key | 34 to 46 µs | |
| A batch of a delivery's three | 30 to 40 µs, and 9 KB of garbage | It would also put the check after the last copy, on the worker's loop |
| A table of the key's multiples | 20 to 29 µs | Chosen |

Those are three runs each on a busy machine. As built, five runs of `go test ./internal/identity -run - -bench 'Verify$'` gave 31 to 38 µs against 24 to 28.

Two more were not built:

- **Trust the TLS link, and check a signature only for evidence or by sampling.** No false event could get through, since the link says who sent it.
  But a liar would sign its lies badly and never be convicted, and the promise says *signed* copies. It would save about 5% of that machine, and
  about 0.5% of a core for a worker that has a machine to itself.
- **Remember verified roots for the whole process.** It would help only where many workers share a process, which is the lab and not a bank.

## The risk

The equation of ZIP-215 is now written out here, from the library's operations, and brokers must never disagree on a signature. So tests compare its
verdicts with the library's: all 196 pairs of small-order encodings, every single changed bit, an unreduced scalar, and a fuzzer.

I first kept the tables for each client. With thousands of clients in a process that was 333 MB, all of it cold. A table follows from its key alone,
so they are now shared. Each client still makes every check.
