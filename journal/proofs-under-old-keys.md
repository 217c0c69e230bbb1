# Proofs made before a change of keys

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
