# What a commit proves and costs

Sources vouch from a seal that the worker carries, and history keeps the worker's signed commit. A commit pays for its signatures and for bytes that no event needs.

## Sources vouch from a seal, and keep nothing

### The problem

A voucher must mean that the worker had the bytes, and with full copies that this source sent them. Every commit needs
f+1 of them, so 300 workers ask thousands of times a second.

### Options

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

## What a commit may cost

### Signatures

A commit could carry 28 vouchers. Execution checked every one, and a request weighed only its bytes. A cache checked the first three ahead of
time, but only at a broker that the worker had sent the request to, and it remembered no bad ones.

Vouchers are now checked where the request's own signature is, up to the first bad one, and the count travels with the request. Execution
checks none. That alone was not enough: a hostile member's broker signs sound vouchers, and 128 commits with seven each still took 1,024 checks
to open. So a commit weighs the greater of its bytes and 256 for each signature. Adding the two would about halve the honest commits
that fit in a share. With the greater, a share holds 512 checks, which is what 128 honest commits take.

### Bytes

History keeps the signed request, so that a proof can show the worker's own signature. In 200 commits of one event each, one worker left:

| Padding | Bytes before |
|---|---|
| A false voucher, or one from its own broker | 20.6 MB |
| Entries for lanes that are refused or stand still | 27 MB |
| Rejections below the committed offset | 13.7 MB |
| Releasing its other lanes, each of which records a move | 4.9 MB |

A rule for each would have missed the nonce and the encoding. So the request's size is compared with what its credited lanes need, and the surplus
comes out of an allowance of 1 MiB in ten minutes for each member. Each row is now under 2 MiB. I rejected two others on paper. Refusing any surplus
would fail an honest release that races with a routine commit. Crediting a padded commit and not keeping it would let a worker escape its signature.

### Honest commits that looked padded

A worker that never hears a commit's result sent its rejections again, beside newer ones. In a test that lost the results for 11 s at a time, six lanes
with 240 long rejections each used up the allowance in the third round, and a lane could not commit. The worker now first repeats such a commit with nothing
added. The group either has all of it, so that it is not kept, or none of it, so that it has no surplus. That costs one round trip after an outage.

Handing over 511 quiet lanes beside one that had advanced was charged 3.5 KB. A release now counts as needed, and carries no trouble text.
