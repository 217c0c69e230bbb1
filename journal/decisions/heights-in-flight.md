# Eight heights in flight

Across sites, brokers cast both votes of a first round for up to eight undecided heights. This replaces [the WRITE that went one height ahead](agreement.md#two-heights-in-flight-across-sites-only).

## The problem

A height takes 50 ms at four sites, so two in flight left 27 ms between blocks, where the pace allowed 11. More WRITEs ahead would not help: while each ACCEPT waits for the decision below it, a block takes one message delay at least.

## The rules

An *instance* is a height with one parent. Every vote names its instance, and each instance runs the usual protocol.

1. A broker WRITEs ahead only a child of the last block that it wrote, in that block's term, while it is still in the first round of its lowest undecided height. It judges the child on the *tip*, a second control state that has applied the blocks in flight. Nothing else reads the tip.
2. It ACCEPTs ahead only once it has ACCEPTed the parent in that term.
3. It decides in order, each block on its own ACCEPTs. Before it casts any vote at a new height, it adopts those that it cast on the decided parent, with their lock. It drops a vote only when it reaches that vote's height on another parent.
4. CHANGEs and later rounds are as before, one height at a time.
5. No vote is cast ahead on a child of a block that changes the configuration, nor on a boundary.
6. A cover reaches twelve heights in place of four, and a restarted broker sits as many out.
7. A recovery's seal, and its account, have the broker's whole chain of locks.

Before the fifth rules no vote names a parent, so this build casts none ahead there. It still takes back the last release's WRITE ahead from a log, and votes on that release's early proposals when it reaches their height.

## Why it is safe

**One block in an instance.** A vote ahead is the first round's vote of its instance, cast before any other there. A broker finds it by its parent, so it writes no second child. It is logged like any vote, and an ACCEPT is synced before it is sent. By rule 3, a later CHANGE shows the lock. So no honest broker votes twice in a step or hides a lock, and the usual argument gives one decision. By induction on height, only the instance on the decided parent is ever decided.

**A certificate still proves its block.** Take n-f ACCEPTs for a block B on parent P. If an honest signer had decided P, all is as before. Otherwise n-2f honest brokers have synced locks on P from its first round, by rule 2. Every quorum of CHANGEs holds one of them, so no other block can be decided in P's instance. The same holds of P's parent, and so on down to a decided block. So B's ancestors will be decided, and then B.

**They may not be decided yet,** and one reader acts on a certificate alone: whoever follows the signed chain may retire old keys. So a boundary is never in flight above another block, by rule 5. That rule also keeps one roster and one set of keys along any chain.

**Validity has no lag.** The tip is the state that a broker will have if the chain is decided, and a vote on any other chain never counts.

**Restarts.** The log keeps records in the order of casting, so a lock on a child is never there without the lock or decision of its parent. A start takes back every record above the last decision. A record that is marked as ahead proves only the height eight below it to be decided. Damage is harmless only in frames before the first record above the latest decision, and trimming spares the eight highest heights.

**Old disks.** An ACCEPT ahead may be followed by a CHANGE at a lower height, so peers now keep and show three of a broker's votes: its last WRITE, its last ACCEPT ahead, and its last other vote. The first two go by term and then by height, which is the order in which they are cast. Once a rejoin is ordered, every instance descends from a fresh nonce, as before. Peers refuse to enrol a second log if any of their locks holds that broker's rejoin.

**Recovery.** A block that was decided anywhere has n-f ACCEPTs, and each honest signer has either decided it or has it in its chain of locks: nothing else can be locked below it. The cut already follows locks from parent to child. A broker that lacks a bundle of one lock still counts the locks below as executable, since they may have been acknowledged.

## What it can cost

- A leader that is replaced may leave eight locks, and its successor needs a round for each. Followers start their timer again at each, and there can be no more once the old term is over.
- A queue of blocks would be held against the leader. So it keeps only two in flight once the oldest is four round trips old, or their bytes would make it so. It also spaces them by a sixteenth of the wait that links, syncs and brakes explain.
- A leader that sends two chains makes a follower drop its tip. That follower makes no new one in that term.
- Each block is applied to two control states. On one site there is a tip only once [a height has been slow](early-execution.md#two-heights-on-one-site).

## What a reader found

A model that did not write the code found no hole in the argument. It asked whether a certificate above undecided blocks could make brokers wait for ever. None takes one as proof of a lower height: a vote ahead counts for no more than its sender's last report, and seals go by decisions. `TestACertificateAboveUndecidedBlocksHoldsUpNoRestart` has the case.

## The gain

`four-sites.toml` ran for 15 s on a machine of 32 cores, in turn with the commit before, which had [eager bundles](eager-bundles.md). Each cell has p50/p99 in ms, core-µs an event, and stolen cores.

| Two heights, at 37 blocks a second | Eight, at 87 |
|---|---|
| 1,516/6,226, 313, 19.1 | 99/132, 498, 0.3 |
| 108/145, 370, 0.0 | 97/131, 488, 0.2 |
| 108/145, 377, 0.1 | 97/132, 484, 0.1 |

The first run shows only a busy host. So it gains 10 ms at the median and 13 at p99, for 30% more processor time. That is the price of blocks at the pace of one site, and the pace still slows when processors are short.

## Other cases, with both changes

Each is p50/p99 in ms on the same machine, with the stolen cores in brackets where there was one or more.

| Scenario | Runs | Goal |
|---|---|---|
| `faults/near-voters-dead.toml`, 12 s | 134/174, 136/184, 134/174 | 145/190 |
| The same for 20 s, on a later commit and a busy host | 200/358 (13), 174/333 (12), 150/256 (6) | |
| `liars/liars-at-sites.toml`, 20 s, on that commit | 108/164, 108/152, 119/218 (5) | p99 200 |
| `with-stores.toml` before both, 12 s | 29/51, 27/43, 28/46, at 409, 366 and 380 core-µs an event | |
| The same after both, in turn | 29/47, 27/44, 28/44, at 389, 368 and 375 | 25/40, missed |

Neither change acts on one site. There the wait for a block is 8 ms, of which the pace accounts for 5.5, so eager bundles could gain 2 ms at most. That was not tried on this machine.

A failed leader was timed once, on a crowded machine at 5,000 to 10,000 events/s. In `faults/leader-at-sites.toml`, acknowledgements paused for 323 ms when it was killed and 368 when it was frozen. On one site, in `faults/leader.toml`, they paused for 60 and 199 ms, and for 37 when it was stopped in good order, though one producer then waited 530.
