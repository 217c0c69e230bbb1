# Proofs of events and of lies

A proof of an event is an answer that brokers have signed, and evidence of a lie is two chains that differ. Both are checked offline, also after keys have changed.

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
