# Auditing from outside

The lab's checker was written beside the product, keeps sums and not events, and runs many clients in one process. A mistake that it shares with the
product would pass. So the audit was written apart from it, from the promises and the public API.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| What to record | Every call and answer, unbuffered, a file for each process | Sums, which scale to full load but cannot name the event. The audit stays at a few thousand events a second |
| How to kill a client | It is a process, and gets SIGKILL or SIGSTOP | Closing its sockets, which leaves its timers and goroutines running |
| How to cut a link | Each process's sockets swallow bytes while a file exists | A proxy before each server, which cannot tell which process is dialling |
| Whether each honest broker stores everything | Read the topic with deliveries allowed from only three of them | Opening their folders, which trusts the store's own reader |

## What it found

56 seeds ran on a loaded machine, with 20 to 45 s of faults at 2,000 to 5,000 events/s: about 3,200 faults, 117 outages, 112 lost disks and 1.27 million
sends. Nothing was lost, doubled, reordered or wrongly committed, and nothing hung.

Four seeds failed `fewest-moves`. Each time the check asked for more than the product promises, and the docs had not said so:

- Seed 2: a description ran in the same block as a join, before lanes were planned. The group is now at rest only if two descriptions in a row agree.
- Seeds 303, 307 and 311: a member that has just stalled a lane gains none, before any penalty shows. Counts were then not judged for 20 s after a stall; [now they are](late-or-lost.md#moves-judged-always).

All four records pass the mended check, and so did the 26 seeds that ran after both changes.

Five of the simulator's planted bugs were tried on it, with one seed of 20 s. A lost cursor, no fencing and no new epoch were caught at once. Trusting f
copies and storing a retry again were missed in the first run and caught in the second. I did not find out why. My guesses are that the 2 s given to the
reader with too few sources passed before it had started, and that no executed batch happened to be sent again. That wait now grows with the machine's
slowness. One short seed proves little.

## What reading the code found

The audit's liars tell only the lab's lies, so I also read the path of an append as a hostile member would. Each of these has a test that failed before its fix.

| Hole | Fix |
|---|---|
| A relay sends bundles after a gap and reopens its stream. They are synced and never ordered, so retention never counts them. 420 MiB sent left 1,281 MiB of segments | A rate for abandoned bytes, which left 289 MiB. Compacting segments would remove them altogether, but the store writes each byte once |
| One liar's report was enough to start a pull, so liars could fill all 128 with bundles of their own | An unordered bundle is pulled on f+1 reports |
| With three members' bundles late, a broker waited as long as the relay sent anything at all | The wait ends after 1 s |
| A restarted broker told relays that it had executed nothing of a stream until its next bundle | It starts from its checkpoint |
| A relay decoded a broker's 16 MiB head with no bound on its fields | The fields are counted first |

## A second look, after the work on speed

Reading the docs again beside the audit showed what it never did. No relay of its own lied, and producers prefer those relays, so nothing attacked results that
share a proof. It asked for no proof, damaged no file, left no group without workers, and never reached retention.

| Added | Shown to fail by | It then said |
|---|---|---|
| A relay that changes an offset in a result that shares a proof | A producer that does not check the link between results | `acknowledged-is-stored` |
| Proofs of random events, held against the log and the ledger | A verifier that ignores the worker's request | `proofs-hold` |
| The same proofs with one bit changed | A verifier that ignores the brokers' signatures | `proofs-hold` |
| `--full-disks` | The product as it was before [full disks could drain](draining-full-disks.md) | `progress`, on 4 seeds of 4 |

Each of the first three was caught by the first seed tried. `only-liars-accused` and `full-disks-drain` are shown to fail only on doctored records.

The small disk is a wrapper that refuses to grow a real folder, since mounting a small file system takes privileges that a test should not need. Its
first runs, at 2,000 events/s, proved little: the old product drained on one seed, and the other was spoilt. Brokers come to differ only in what was
on its way as they filled. At 9,000 events/s the old product left gaps every time. Two seeds never appended again, and two never mended their gaps.

The spoilt seed looked like the very hang that I was after: no event handled in 90 s. But two brokers' files had last changed at the instant that
they were frozen. My shell had exited meanwhile, and a stopped `sleep` showed that this hangs up stopped processes. The audit took any death by a signal
for its own kill. It now says so, and keeps the cluster's status when it waits in vain.

Two describers at once also made `fewest-moves` nearly idle, at 44 things judged where there had been 660, since it wants two descriptions that do not
overlap. Only the printed counts showed that.

One promise broke, on seeds 9021 and 9025 of `--full-disks` at 20,000 events/s. A search of a group's history with no starting height is to begin at the
oldest entry kept, and it failed with `ErrTrimmed`: retention had moved between learning the floor and asking. It now starts again, unless it has
already given an entry. `Read` has the same race, and is documented to end with `ErrTrimmed` then. Seed 9043 met that: lane 0's start
went from 2,221 to 2,491 during the last read. The audit was wrong to fail it, and now reads again, but only if the lanes' starts are seen to have moved.

Seed 9059 showed the other side of that race: a read from only three brokers gave nothing for a minute, after which I spoilt the run by deleting its data.
So the cause is inferred, and not seen. If retention passes between their answers, two have sent the events and one calls them removed, and neither side ever
has f+1. A test of just that hung in the same way. A reader now asks the senders again, after a second and then ever more rarely, so that a liar who
calls events removed cannot keep slow sources from ever overlapping.
