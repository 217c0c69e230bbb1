# What a commit costs

A commit stays one request with f+1 signed vouchers. Workers now send theirs at common instants, and brokers wake fewer threads for them. **Commits that ride in reports were argued and not built,** since they would save about 1% of the main job for a second path through execution.

## The problem

With seven members a commit takes 21 frames and 34 checks of signatures. Ablations had put that at 8 to 14 µs an event, on one machine at 100,000/s. But the cost goes with the number of workers and not with the load, so it matters in one shape only. These are from profiles.

| Part, in µs an event | One machine, 100,000/s, 300 workers | Separate machines, 400,000/s, 300 workers |
|---|---|---|
| Brokers check the vouchers | 2.1 | 0.5 |
| They check the worker's signature, and decode | 2.4 | 0.7 |
| They pass it to agreement, and answer | 1.3 | 0.3 |
| They execute it | 1.1 | 0.3 |
| Sources sign vouchers | 0.5 | 0.2 |
| The worker signs, and checks vouchers and result | 1.6 | About 1 |
| Frames and their wake-ups, by estimate | 3.5 | 1 |
| **Commits, of all** | **12 of 207** | **4 of 248** |

With the 30 workers of `with-stores.toml`, they are about 2%.

## Commits that ride in reports

The worker sends its signed commit and its receipts to its f+1 sources only. Each checks the seals and the signature, and lists the commit in its next report. Execution takes it once f+1 distinct voters have listed it. That leaves 6 frames and 6 checks.

One of the f+1 is honest, so it sent those events to that session, and saw the worker's signature. Execution still judges owner, epoch and offsets, and history keeps the signed request. Proofs do not change, since they rest on that request and on brokers' answers. So the idea is sound, but each attack on it added a rule:

| Attack or case | What it needs |
|---|---|
| Liars list a commit that its worker never signed, or other ranges than it names | A claim is for the request's id, and stands for all of its lanes. A source vouches only if its ranges reach back to what the group has committed, which a source cannot know. So a claim carries its ranges, as a voucher does |
| A hostile worker has sources list thousands of commits | A share of each report for each member, which the leader's bound on reports' bytes must allow for |
| A leader leaves the same f reports out of every block | Nothing is late by the present rules, and no commit with one of those sources is ever taken. So the worker falls back on a request with vouchers, after a timer |
| An honest leader proposes at a quorum of reports | The three claims come in different blocks. Execution must keep them, in its snapshots too, with an expiry and a bound for each member |
| The fallback and the claims both arrive | They must count once, and give one result, though the two have different ids |
| Claims are replayed after a recovery | Reports are signed in their era, but kept claims must be dropped at its cut |
| A voter leaves, or its key is replaced | Its kept claims must go, or it and f liars would make f+1 |
| A store is the source | It sends each claim to its voter, which is three frames more |
| Results, releases, and clusters under the sixth rules | They keep the present path |

Groups of several topics need nothing more, since a range names a strand.

By the table above it would save about 8 µs of the 12, and 2 to 3 of the 4. That is 4% on one machine, and 1% at full size or with stores. The price is two ways to commit, new replicated state, and a timer that a hostile leader can make every worker wait out.

## The other options

Gains are estimates from the same profile of one machine, unless they say otherwise.

| Option | µs an event | Verdict |
|---|---|---|
| **Workers commit at common instants,** 100 ms apart by the calendar | See below | Chosen. A wait moves to the nearest instant, so commits are no rarer, and a wrong clock loses only the saving |
| **Only the first of the requests that wait for a block wakes agreement** | See below | Chosen. The others are queued ahead of whatever that loop does next, so none misses a block |
| **Credit for a lane that was sent whole takes no turn** | See below | Chosen. Each receipt had set a timer at its source, which then found nothing to send |
| **One pass finds the rules that a request needs,** in place of three | See below | Chosen |
| Only f+1 brokers answer | 0.5 | Needs a timer for when one of them will not, and signs of life take back a quarter |
| The request goes to f+1 brokers and the leader | 2 | The others would check it inside each proposal, which adds about 0.4 ms to every event |
| A source signs one root over a block's vouchers | 2 | Each commit waits a block more. A store vouches less than once a block, so it saves nothing at full size |
| Signatures that were made or checked lately are remembered | None | It saves about four checks a commit, and costs a look-up for each of 70 others |
| The worker checks no voucher until a commit is refused | 0.4 | A liar could then spoil a commit of each new session |
| Vouchers are checked together | 0.25 | [Taken out twice before](delivery-costs.md#what-failed) |
| Half as many commits | 6 | A kill would repeat twice the events |

## What the chosen ones gained

These are three runs of each build in turn, of `clearing.toml` at 40,000/s for 11 s on 32 cores. The later build also had [three smaller changes](wake-ups.md#stray-wake-ups). The parts are seconds in seven brokers' profiles of 8 s.

| | Before | After |
|---|---|---|
| µs an event | 410, 406, 417 | 402, 392, 383 |
| Brokers' part of that | 208, 206, 210 | 199, 194, 190 |
| Cores stolen | 6.6, 7.1, 3.6 | 4.7, 2.4, 1.0 |
| Blocks a second | 25, 25, 31 | 29, 30, 31 |
| Mean ms from a handler's end to its commit | 418, 418, 411 | 417, 418, 408 |
| Passing requests to agreement, on both loops | 0.89, 0.80, 0.85 | 0.35, 0.31, 0.22 |
| Finding their rules | 0.35, 0.39, 0.31 | 0.13, 0.14, 0.09 |
| Signing vouchers, which now come in bursts | 0.44, 0.21, 0.31 | 0.12, 0.16, 0.09 |
| The scheduler | 6.3, 5.8, 5.4 | 4.9, 4.4, 3.9 |
| Checking vouchers | 1.5, 1.4, 1.7 | 1.9, 1.6, 2.2 |

The totals differ by 0.7 core, but the host stole less from the later build, so that overstates the gain. The parts come to about 0.3 core, or 3 µs an event at 100,000/s. The scheduler's part is shared among the changes, and was not split. Later runs on a quiet host showed that [a part can shrink while the whole does not](signature-tables.md#wide-tables-which-were-taken-out).

At 100,000/s the same builds took 177, 158 and 172 µs, against 151, 156 and 161. The host stole 12 to 16 cores in all six, and blocks came 9 to 21 times a second, so those runs give no size either. No pair has run on a quiet host.

I had expected bursts to halve the time of a check, by keeping its tables in the processor's cache. They did nothing for it, and checks may be slower. Twenty readers wake together, so the likely cause is that each runs on another processor.
