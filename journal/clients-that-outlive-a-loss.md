# Clients that outlive a loss

A recovery that gave up blocks took the counters back with them. Two workers owned one lane in one epoch, and a reader waited in silence past the lane's new end, and then took honest brokers for liars.

## Ids and epochs

Nobody knows how far the lost blocks counted, so the new numbers cannot follow from the old.

| Option | Result |
|---|---|
| Add a large constant | Not built. A second recovery that loses the first one's blocks would land on the same numbers |
| Number from the clock | Not built. Block time can step back |
| Number from the term | Chosen. Each recovery is 2²⁰ terms past the last, and every block names its term, so execution can see it with no new kind of block |

New numbers are not enough. A session from before the loss may have been told of a later assignment, and would ignore the older one for ever. So the first new block ends all sessions, even when nothing was lost, which execution cannot know.
That changes execution, so it belongs to version 3 of the rules.

## Telling the client

| Option | Result |
|---|---|
| Stop when f+1 brokers contradict the verified running hash | Kept as a last resort, since it works under every version. It fires only once the lane has grown back, and a worker's new session has no such hash |
| Stop every client at every recovery | Not built. Most recoveries lose nothing |
| Brokers name each recovery's first height, and a consumer compares it with the height that f+1 had shown it | Chosen. It may stop a consumer whose own lanes lost nothing |

Taking the highest height that any source claimed would let one liar stop every consumer at a recovery that lost nothing.

## What the simulator added

I thought that only consumers needed this. The first three seeds that put every broker back on a backup all hung for their full two minutes. A producer that has been acknowledged lost batches never sends them again, so all its later ones are skipped for ever.
Each batch already says how many its producer has had acknowledged, so execution can see that, and now ends the session. A relay that has let go of lost bundles is stuck in the same way until its stream has been idle for 30 s, so a recovery closes the streams too.

The audit of real processes required each epoch to be the last plus one, and so failed at its first recovery. It now requires a jump at each lane's first grant after a recovery, and allows none elsewhere.

## The term alone was a constant too

A second reading found that numbering from the term had the very flaw of adding a constant. A plan's term was the last proven one plus 2²⁰, so a second recovery from the same backups named the same term.
With a second loss added to the simulator's seeds, all three that the tests run hung: no consumer saw a later recovery, and the producer was skipped for ever. Marked brokers also voted again in terms that they had used.

| Option | Result |
|---|---|
| Number from the first new block's time | Not built. A hostile leader can build that block from the lost history's reports, and votes would still share terms |
| Date the term by the middle of the clocks in the accounts, 2²⁰ terms a second, and number from the term itself | Chosen. Accounts are fresh, and liars cannot move the middle past an honest clock. The proven term plus 2²⁰ is still the least |

The price is that a recovery made while most clocks were far ahead leaves later ones only 2²⁰ ids of room each, until the calendar catches up.

Three smaller holes closed with it. One source that understated its height hid the loss of the last blocks, which is the commonest loss, so a recovery now names the latest kept time, and a consumer compares its last verified event with that.
A consumer did not notice that the recovery it had followed was itself given up. And a producer whose session was opened in a lost block was told that it was fenced.
