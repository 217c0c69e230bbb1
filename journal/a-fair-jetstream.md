# A fair JetStream

## The problem

The first driver had no TLS and no churn, and its one synced run shared a machine with other work. A comparison is worth something only if the
other side gets its best configuration.

## Choices

**Churn.** JetStream does not deal lanes out. Pinned consumers give a lane one owner, but no balance, and a dead owner keeps its pin until a
timeout. So the driver deals lanes itself, in memory, which flatters JetStream: no round trip, and a kill is known at once.

**Consumers.** A replicated durable consumer puts its deliveries through Raft. I used ordered consumers and a replicated stream of offsets
instead, written as often as Tallylog's workers then committed. That was reasoned, not measured against the durable kind.

**Lanes.** Each is a Raft group, and the number decides nearly everything. p50 / p99 in ms, one run each, on the quietest host that I had:

| Lanes | Not synced, 100,000/s | Synced, 50,000/s |
|---|---|---|
| 2 | 1,147 / 1,802 | Fell behind |
| 5 | 17 / 105 | 466 / 1,659 |
| 16 | 30 / 287 | 151 / 758 |
| 64 | Fell behind | 302 / 758 at only 20,000/s |
| 512 | 10 / 70 at only 20,000/s | 1,116 / 2,621 at only 5,000/s |

A user who wanted 512 lanes would put them as subjects in a few streams. The checker needs an offset for each lane, so I could not. Few lanes and
few workers are a strictly easier job, and those are the figures given. Kills are left out there, since one lane in five delivered again would
be the whole p99.

## What went wrong

Acknowledgements came later than deliveries, and I blamed the one lock over the driver's records. Splitting it 32 ways changed nothing that I could see.
A producer's outcomes are taken in order, so each waits for the slowest stream, which explains it as well. I kept the split, and spread the
streams' leaders evenly, since Tallylog's load also runs in several processes. The table above is from before both.

The two later sessions had busy hosts: the VM waited 30 to 180 s of CPU a run for them, against 0.5 to 11 s in the first. Unsynced at 50,000/s, the p99
was 12 ms in the first and 22, 27, 35, 119 and 251 ms in those. So I cannot show that the later changes helped, and the docs give best and worst.

An earlier measurement on a Xeon, with another load and no TLS, reached 260,000/s unsynced. This driver never passed about 100,000/s. In a profile
of one server a third of the time was system calls and a fifth TLS writes, as 210 producers send about one event at a time. Publishing straight to
each stream's leader, and spreading Raft's traffic over several accounts' routes, were not tried.
