# Sources vouch from a seal, and keep nothing

## The problem

A voucher must mean that the worker had the bytes, and with full copies that this source sent them. Every commit needs
f+1 of them, so 300 workers ask thousands of times a second.

## Options

Only the last was built.

1. **Check the receipt against the lane index.** The first design. It reads the disk for an old range, needs a bound on
   the range, and needs a separate record of what was sent to whom.
2. **Remember the running hash at the end of each delivery.** No disk, but a list for each lane that grows until the
   worker commits, and whose bound could make an honest receipt unrecognisable.
3. **Let the worker carry that list.** Each delivery holds 16 bytes: a hash of the expected receipt under a secret of the
   connection. The worker keeps only the latest, since vouchers may overhang a commit. Checking is one hash with no
   state, so it runs off the loop, with the signing.

The seal shows nothing of the receipt, and is worthless on another connection. The cost is that a reconnect, like a new
source, must send the uncommitted events again.

The receipt is one SHA-256 stream over digests, not a chain of deliveries. With digest copies, sources cut their
deliveries at different offsets, and a stream lets the worker reach any source's offset from another source's bytes.
