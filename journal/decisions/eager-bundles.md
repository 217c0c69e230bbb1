# Proposing a bundle as it arrives

Across sites, the leader lists a bundle in a block as soon as it has synced it. Such a bundle is *eager*. The WRITEs of that block then do the work of reports, which saves a message delay.

## The problem

A bundle went from its relay to a quorum, and their reports went to the leader. At four sites that took 30 to 37 ms of hops, where the way straight to the leader takes 0 to 27. A report also waited for a vote to ride on. [An earlier try](agreement.md#why-the-write-is-not-the-report) had the WRITE wait for the payload, and a relay that signed twice stopped the cluster.

## The rules

1. Under the fifth rules, a block of its parent's term may list up to 64 eager bundles. Each stream's follow on from those that the block's reports prove.
2. A first round's WRITE waits for no payload. It signs a bit for each eager bundle that its voter *lacks*, and binds the voter to keep the others, as a report does. The voter repeats it with fewer bits as it syncs more. The bits are no part of the claim, so that is no lie. A proposal lacks nothing.
3. WRITEs are a lock only if, for each bit, n-f of them are without it. `certify` is the one place that makes or checks a certificate, so this holds for an ACCEPT, a CHANGE, a later proposal and a recovery's seal alike.

The bits say what is lacking, not what is held, so a certificate can be checked without its block, and a WRITE with nothing lacking is the vote that it always was.

## Why it is safe

**One block a height.** Rule 3 only makes fewer sets of WRITEs a lock, and every broker judges a set alike. A repeated WRITE names the same block. So the usual argument stands.

**What is decided is on n-f disks.** A block of its parent's term is valid as a new block only in the first round: later rounds take a new block only if it names their own term, and rule 1 then allows nothing eager. So an eager block reaches a later round only with a lock, and by induction the earliest lock is of the first round. That has n-f signers without each bit. Later rounds' WRITEs have no bits, and claim nothing.

**An honest signer keeps what it promised.** It leaves a bit out only if the bundle is in the holdings that it would report, or the intake says that it is synced in its stream's slot. Every copy in a slot stays until that number is ordered or the stream closes, and a restart takes all of them up again. If a store is lost, the intake first takes those bundles out of its holdings, and then has a rejoin with a fresh nonce ordered. Both reach the loop of agreement in that order. Every WRITE that promised them is for a block that was made before the nonce, so once the rejoin is decided, none can count any more. That is the same moment at which reports stop counting.

**A repeated WRITE needs no record.** It goes under the same cover or after the same sync as the first. A restart may send the first again, which peers ignore.

## What it can cost

An ACCEPT can now wait for a payload, and all later blocks wait with it.

| Case | What happens |
|---|---|
| A relay reaches only the leader | Followers pull from the leader 10 ms after the proposal |
| It signs two bundles for a number | A follower keeps the proposed one beside the other, and never a third |
| Its member has spent its share at the followers | They pull all the same, 128 bundles at once and then 4 a second |
| It does so again and again | Every broker charges a member for the time that a block with a quorum's WRITEs waits for its bundles, beyond half a round trip. A member may use 100 ms, and then 1% of the time. Past that, its bundles need reports, at first for a second at most, and four times as long each time |
| It has over 32 MiB or 128 bundles unordered, or one that is 500 ms old | Its bundles need reports |
| No quorum says that it can store, or has reported lately; or the term is under a second old | All bundles need reports |
| Liars say that they lack everything | The lock waits for the honest brokers, as it would for silent liars |
| A leader lists what nobody has | There is no lock, and it is replaced. The members that it named need reports for a while |
| More than f members' stores hang at once | The leader is replaced once. Their pings then say so, and requests go on as before. I first relied on the age of the bundles, but each idle member's next one cost another leader |

A block is dated by its reports, which no longer have to be later than its eager bundles. Under the fifth rules, an honest leader could date an event up to 150 ms before its arrival there, which [the sixth mend](../bugs/brokers/dated-before-sent.md). A lying leader can hold the date back until time falls due and its timeout passes, which is under a second.

A model that did not write the code read the argument, and found no hole. It pointed out that the first limits of a backlog, 8 MiB and 64 bundles, were less than a healthy member has at 400,000 events/s. It also noted that a restarted broker never gains bits for a restored WRITE. That broker asks for the next term anyway.

At first a rest was bounded only by ten minutes. On 90 machines at 400,000 events/s, the mean wait for a block then stayed at 47 ms for whole runs. The likely cause is that the start of the load held blocks up for half a second, which cost every member a minute. The bound now starts at a second. The price is that a hostile member gets about four long hold-ups more.

The same runs tried eager bundles and heights in flight on one site, and showed no gain there.

## The gain

`four-sites.toml` ran for 15 s on a machine of 32 cores, in turn with the commit before. Each cell has p50/p99 in ms, core-µs an event, and stolen cores.

| Before | With eager bundles |
|---|---|
| 137/172, 388, 0.1 | 109/146, 357, 0.0 |
| 136/166, 369, 0.2 | 110/150, 381, 0.7 |
| 140/172, 390, 1.4 | 111/149, 379, 0.6 |

The mean wait for a block fell from 48 ms to 22, at the same 37 blocks a second. `BenchmarkDelivery` had foretold 140/166 and 115/147.
