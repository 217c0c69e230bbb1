# The whole-system simulator

## Choices

**It runs the real broker, with no hooks.** The checks across brokers read frames on their way out, and open copies of
disks with the real store. Callbacks in the product would have been simpler, and would have trusted the code under test.

**Check the cause, not only the disaster.** A vote sent before its sync forks the log only if the power then fails at one
instant, with a liar's help. So one vote or report in 100 is looked up at once in a copy of the disk's synced bytes. The
three planted sync bugs each fall within three seeds. Likewise two blocks that *could* both be decided count as a fork,
whether or not any broker saw both quorums.

**Each seed has only some kinds of fault**, and draws its delays on a logarithmic scale.

**Votes may be lost on an open connection.** Real ones never do that. But a round in which 2f+1 ACCEPTs were sent and
nobody decided takes very unlucky resets, and that is the round that locks exist for.

## Cost

The aim was 0.2 s a seed. It is about 0.3 s: 700 seeds took 204 CPU seconds, and 600 took 196. The profile is flat, and a
third of it is allocation. Signatures are already a hash. With `GOGC=800`, 500 seeds took 184 s of user and 84 s of system
time, which I put down to the heap shrinking and growing. With a fixed heap, 400 took 163 s and 11 s. Seeds with long
faults, huge events or full windows cost about 4 s each, so they went from 1 in 17 to 1 in 40.

## What it found

| Bug | Effect |
|---|---|
| After a failed sync a broker restarted, read the lost bytes back from the cache, and took them for durable | It reported bundles and kept votes that the next power loss dropped. Two such brokers stopped the cluster for good |
| A broker went on voting with its replaced key, and at restart took those records for damage. Stored complaints did the same | Sound brokers marked themselves as needing a rejoin, which then had no quorum |
| A checkpoint was written before its block's decision was synced | After a blackout one broker could neither serve nor vote on that height, and the rest waited for ever |
| A commit's result was lost, retention then removed the events, and the worker reconnected | It asked for vouchers from an offset that was gone, and never committed again |
| With every relay blamed, a producer always chose the same one | After a long outage it could wait minutes on a dead relay. No seed failed: it showed as the slowest recovery |
| A relay asked for a hugely negative pace | The wait overflowed to 292 years |
| A leader restarted in a term whose certificate a change of keys had spoilt | It waited in its term and the others in the old one, for ever |
| A broker was paused during a sync, and its average sync time then never fell | Timeouts stayed so long that recovery took 15 s. This too was only the slowest seed of its batch |

Only the first lost data. The others stopped progress, and most needed two or three faults in a row. The pace came within
600 seeds of adding a liar that changes one field of a frame and signs the result.

The last two came from the first big run, on 36 machines with 144 cores. 35 of them finished, with 98,000 seeds, 16.3
million acknowledged events and that one failure. The other slowed to a fifth of its pace and stopped reporting after 1,743
more, none failing; the 260 seeds around the slowdown ran normally elsewhere. Each machine's p99 from the end of the storm until
all was appended lay between 2.4 and 3.7 s, and the worst seed took 32 s. In that one, brokers had moved and
their old streams stayed listed for 30 s, so a producer went back and forth between dead addresses and two lying relays.
Producers now pass over an embedded relay that is not at its broker's address. That seed still takes 14 s,
probably because after an outage a producer gives each lying relay up to 5 s.

## Where the simulator was wrong

Planted bugs showed two blind spots. With leader changes switched off, the run hung and said nothing, but thinking it over
showed that no seed needed one: every dead broker came back in the calm. Brokers may now die for good. And a broker that
appended batches after a gap passed 300 seeds, because no liar ever left a gap. A relay now does.

The first batch of 18,700 seeds gave 238 failures, and the checks were at fault. In 235, a leader's fresh report had begun
to travel only inside its block, where the witness did not look. The other three had one message; in the one that I could
replay, the check read a copy of the disk below a retention floor that the running broker knew and its disk did not yet.

One stall came from the simulated operator, who took a new key from one broker's memory before the change was durable
anywhere. A blackout undid the change, and the old keys were gone. A real operator learns of it by an ordered read, so the
simulated one now waits. The lesson for real ones stands: keep the old key until the exported cluster file shows the new.

That wait was for every sound broker to know the change, which no real operator waits for. It now also makes the ordered read, and acts
on whichever comes first. The read came first in 277 of 3,000 seeds, and no seed failed. But the wait still hid that
[an export could be blocked for good](proving-a-change-of-keys.md#exporting-the-proofs), and it is now gone.

The simulated network at first let a peer of a rebooted machine wait the full 3 s, where a real kernel gets a reset. That
was my guess for the slowest recoveries, but mending it moved their p99 only from 3.0 s to 2.5 s. Of the five over 2 s in
300 seeds, all had keys being replaced, so that brokers were still restarting in the calm.

## What a clean run proves

A clean run of 108,588 seeds at `8fac551` proved less than I took it for. About as many new seeds then gave four failures, so the true rate was near one in 50,000.
Two are in [what a recovery plan missed](what-a-recovery-plan-missed.md), and one in [who dials whom](connections.md#who-dials-whom). The fourth, 585623, was a broker's panic on a
negative shift in `order/votelog.go`, which is mended.
