# A WRITE that waits for no sync

A synced decision *covers* the WRITEs of its block's term at the next four heights. They go at once, and are synced with the ACCEPT. A broker that restarts and trusts its log casts none of them, and asks for the next term. With [eight heights in flight](heights-in-flight.md), each four below became twelve.

## The problem

Each vote waited for two syncs, of the log and of its note. So a height took four, which were 6% of a voter's processor time and about half of the height's time on one site. The leader also sent each proposal as two frames, a draft and then its vote.

## The rules

1. A WRITE at height h of term t goes without a sync only if this run has synced a decision, under the fifth rules and in the same era, whose block has term t and a height of at least h-4. Every other vote waits for its own record and all before it, as before.
2. At a start, let D be the highest height that the log or checkpoint shows to be decided, and T the highest term in those decisions. A broker that begins to vote by trusting its log casts no new WRITE of that era with a term up to T and a height up to D+4. While its round is such a one, it complains of T. It may still ACCEPT.
3. A peer that shows such a WRITE does not mark the log. Peers keep a broker's newest WRITE apart from its newest other vote, and show both.

## Why it is safe

**No honest broker writes twice in a round.** Take a WRITE (h, t) that was sent and forgotten. By rule 1 a decision (d, t) with h ≤ d+4 was synced first. An intact folder never loses its latest decision, except under a checkpoint at or above it. Heights and terms only rise within an era, also at a change of roster, so at every later start D ≥ d and T ≥ t. A run votes in one of three ways. If it trusts its log, rule 2 forbids (h, t). If its rejoin is ordered, it votes only on descendants of a block with a fresh nonce, which are other instances. If a recovery starts it, that is in another era.

**Nothing else rests on a WRITE being remembered.** A CHANGE reports only locks, and a lock is the record of an ACCEPT, which is synced. So each round still has at most one locked block, and a decision still has f+1 honest synced locks. Seals and recovery plans go by decisions and locks too.

**A broker may now restart below a height at which it wrote,** since the decisions between were not synced either. It may then vote in later rounds of a height that it had decided. It has its lock there if it ever sent an ACCEPT, so it is just a broker that has not heard of the decision.

**An old disk is noticed as well as before.** Any copy from before the last synced vote lacks a vote that peers show. A copy from after it differs from a crash in nothing.

**The last release never meets such a log,** since the covering decision is of the fifth rules. No message changes its form.

**Progress.** A broker trusts its log only when the others cannot decide without it. They then time out and join its complaint, and term T+1 is free of rule 2. The price is one change of leader after a blackout, or after a restart while f are down.

## What a reader found

A model that did not write the code read the argument, and made three points.

- **A WRITE with no cover could hide an ACCEPT.** At first a flag marked covered WRITEs, and peers kept only those apart. But T comes from certificates, and may be above the term of the block. So a start excused some WRITEs that had been synced, and an old disk that lacked the ACCEPT before one passed for whole. Peers now keep every WRITE apart, and the flag is gone. `TestNoWriteHidesAForgottenAccept` has both cases.
- **The argument needs terms to go on across a change of roster.** They do.
- **Sitting out depended on the rules of the replayed state.** It now depends only on the vote.

Seven bugs are planted against the rules. Seeds 20 and 6 catch a forgotten WRITE that is cast again and an ACCEPT with no sync, and the others each name a test.

## Options

| Cover | Outcome |
|---|---|
| A synced vote of that term | Trimming must keep that vote, a start must read below its checkpoint to find it, and a later CHANGE hides it |
| A record that reserves heights | A new kind of record, which has the same trouble with trimming |
| **The latest synced decision** | Chosen. A checkpoint stands in for it, so the log's format and trimming do not change |

## The gain

`with-stores.toml` ran in turn with the commit before, for 12 s each, on a host that was busy. Each cell has p50/p99 in ms, the mean time of agreement, and the cores that were stolen.

| Before | After |
|---|---|
| 66/253, 18.9, 8.8 | 40/87, 7.9, 6.2 |
| 35/63, 7.7, 1.6 | 34/58, 5.4, 3.8 |
| 42/70, 10.9, 5.0 | 36/60, 6.0, 4.4 |

So agreement is at least 2.3 ms shorter. Voters took 130 core-µs an event in place of 133 in the last two pairs, and all processes together took 2% more, perhaps since heights now keep up with the pace.
