# A feed owes no wait that the member has caused

## The problem

[A debt](offered-stalls.md) stops a lane's clock, so a hostile worker must not be able to make one. A member's consumers share a line at the disks, 32 MiB of room for reads, and a share of paid traffic. The feed excused itself only if, at the instant of a statement, it saw a reader of that member waiting. [One worker hid from that](../bugs/groups/worker-fakes-debts.md), and reading the code gave four more ways.

## The rule

The feed counts what each of the three goes to (`feed/diversion.go`). An event is *needed* if it lies within a grant of a voted group, was not committed when it was asked for, and has not been sent to that owner three times already. A wait for one of the three is no debt while:

| Of the member's | This holds |
|---|---|
| Line at the disks | At least half of the reads since the last survey were not needed |
| Room | It is full, and congested consumers hold half of it |
| Share | It is spent, and at least half of it lately went to anything else, such as readers, reads in vain or nearly empty frames |

A wait for the sweep or for a store takes none of those, so it always counts. An own group's debts always count too, since they excuse it only before its own member.

This replaces the list of diversions. A feed also no longer owes an event that it has said is trimmed.

## Options that lost

All were judged by argument.

| Option | Why not |
|---|---|
| Add holders of room to the old list | The list is sampled, and a reader can spend the share and hang up between samples |
| Any needless byte voids the debts | Honest workers waste some reads whenever they change sources, and a member's small reader would cost it its lanes in an overload |
| Only take the room back from congested consumers | They can take a frame each second. It is done all the same, since a few hung readers starved their member's workers |
| Count every event that is sent twice as needless | A warned worker starts its sources again at the committed offset, just when it needs their debts |
| Count all that is committed as needless | A slow source trails the commits, and would no longer count as short |

## Figures

| Case | Before | After |
|---|---|---|
| A worker fills its room, on real processes | It kept 32 lanes for all 40 s | No event waited over 6.6 s |
| A finished strand is trimmed, likewise | It kept its lane for all 30 s | The group finished in 8 s |
| The simulator's lasting overload, narrow links, slow links after a power loss, and outage beside liars | They pass | They pass, and the ration still begins |

## What remains

A member can still slow its owners by a small factor, and be owed if the source is then slower than the lane. It can also open lanes at one source, give them no credit while it commits them from others, and later take that backlog as needed. That lasts only as long as the backlog does. If every source says that a lane's events are trimmed, its owner is no longer excused by debts, but only by the lateness that its group shares.
