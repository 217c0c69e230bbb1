# What commits and proofs show

Sources vouch from a seal that the worker carries, and history keeps the worker's signed commit, which pays for its signatures and for bytes that no event needs. A proof of an event is an answer that brokers have signed, and evidence of a lie is two chains that differ. Both are checked offline, also after keys have changed.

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

## Proofs are attested answers; evidence is two chains

### Asking about history

Execution never reads history, so the commit ledger cannot be an ordered request. Brokers are at different heights, so
their plain answers would seldom match. A query therefore names a height, taken from the result of an empty request.
Honest brokers then send identical pages, f+1 of them can be compared, and the answer is not stale.

### Proving an event

1. **Walk the running hash to a signed head, and take a path to a block's root.** Not built. It needs no new signature,
   but old blocks' trees are not kept, the walk to a newer head grows without bound, and commits are in no tree at all.
2. **Have f+1 brokers sign their answer to a query.** One mechanism covers the event, its commit and its rejection. The
   producer's own signature comes along, with the hashes of the batch's other events. Chosen. With four brokers, a batch
   of six, a commit and a rejection, the file has 2,207 bytes.

### Evidence of a false head

I first thought of two signed heads for the same offset. Sources seldom end their deliveries at the same offset, so a
liar could always avoid that. Instead each side gives the running hash at one common offset, and the event leaves from
there to its own signed head. Leaves are public, so no payment is shown.

The consumer builds this from what it holds at the moment of the conflict, and keeps nothing extra for it. So a liar
that is outrun before its false bytes arrive, or that breaks the protocol first, is dropped with no evidence. A test
that expected evidence against both of two forgers with digest copies was wrong for that reason: the one that sent only
heads contradicted its own unsigned field a block later, and was gone before the truth was known.

Brokers keep one piece against each liar, which bounds the disk at no cost: the second proves nothing more. They check
one offer every 50 ms, with a slot for each accuser and accused, so that a flood of false ones delays a true one by
seconds at most.

### A commit that the worker cannot deny

The ledger held a worker's signature but not the signed bytes, so it proved nothing that f+1 brokers' word did not. Putting the request
in each lane's record would grow with the square of a worker's lanes. It is kept once instead, in a record of its own that the others
name by id. In a simulated cluster of seven, with two lanes a worker, that record had 940 bytes, against 275 for the commit's two
ledger records. 300 workers commit 375 times a second, which makes 0.35 MB/s, under 0.1% of the full load. Requests' bodies already
counted toward the next checkpoint, so padding one gains a hostile worker no unbounded memory.

## Proofs made before a change of keys

A proof has f+1 brokers' signatures, and was checked against the newest keys in the cluster file. After one of its signers replaced its key, a true proof failed with the
same words as a forged one.

| Option | Why not |
|---|---|
| Only gather 2f+1 signatures, and count only present keys | It survives only f replacements, cannot be made with brokers down, and does nothing for proofs that exist |
| Accept any key that a member ever had | Keys stolen from different members in different years would add up to f+1 |
| Use the keys in force at the proof's height | The forger chooses the height, so it is no stronger than trying each version, and the file has no heights |

So `verify` tries the versions that the exported file proves, newest first, one at a time. That still trusts that no f+1 keys *of one version* have leaked, which gets weaker as
replaced keys pile up. No offline check can date a signature, so the finding names the members whose keys were replaced since, and leaves the weighing to its reader.

That is weaker than the table suggests. A member's first key is of the founding version, so first keys that are stolen in different years do add up there, and one
stolen key makes f+1 with those of f hostile members. `verify` therefore says that such a proof could be forged if an old key has leaked.

The topic's name is now among the facts that brokers sign. A cluster file knows only the topics that existed when it was founded or its keys last changed.

Since that warning is all that stands between a leaked old key and a forged proof, it should be rare. So `prove` now also gathers 2f+1 signatures where it can, and a new proof
needs no old key until more than f members have replaced theirs.

## Renewing a proof

A saved proof failed once more than f of its signers had changed keys, and voters can now leave too. `prove --renew` sends each signed statement to the brokers. A statement is two hashes, so a broker needs no history, and learns nothing of a private event. It signs in the statement's own era, so a proof of blocks that a recovery gave up is refused as before.

The first design had a broker check the old signatures against the configuration that it knew. But one that is cut off knows an old one. With f liars and one replaced key, it would sign a forgery, and its signature with the liars' would make f+1 for ever.

| Way to know that a broker is current | Outcome |
|---|---|
| Its last block is recent by its clock | Leaves a window, and makes safety rest on clocks |
| An ordered read, as a client makes | Its result is proved by f+1 of the same old keys |
| It has executed some blocks since | Liars can feed it old ones slowly |
| **It executes a ping that it made after the question came** | Chosen. Questions share pings, so each broker has one in flight |

The last case of `TestARenewedProofOutlastsMoreChangesOfKeys` has f+1 brokers without a quorum, and they sign nothing. Evidence of a lie cannot be renewed, since it rests on the liar's own key.
