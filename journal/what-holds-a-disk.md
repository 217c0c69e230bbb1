# Small things must not hold a whole disk

## The problem

Extracts and the reserve were built side by side. I read both for what happens when they meet, and wrote a failing test for each suspicion.

| Fault | Seen as |
|---|---|
| An unordered bundle held its whole segment. A relay can leave one for 256 times 30 s | 24 empty bundles filled a disk of 32 MiB that kept 1.5 MB of history |
| Extracts could borrow only the first quarter of the reserve | Once another program had that, six small events held every expired chapter |
| A low disk gave up skipped bundles without waiting for their extracts | The floor passed events that no peer had supplied |
| A pass of the scrub ended at the latest checkpoint, and extracts came last | Under a load faster than the scrub, no pass ever ended |
| A long download kept its peer, whose timeout grew with its delay | A checkpoint of 10 MiB was not there after 15 s, beside three quick holders |
| Full disks cut any topic that was over its limit | On the word of two liars and one full disk, a topic about 5% over lost all its events |
| Joins were free in the reserve | One member added 12 MB of moves a minute |

## Choices

**Unordered bundles** are written again when the rest of their segment has expired. Charging the relay for the segment would have hit honest relays whose
streams stall. A separate log for them cannot work, since every bundle is unordered when it arrives. Only segments that are at least half free are emptied, so
the copy never costs more than it frees.

That made an older test fail: its folder took 17 MB where 12 MiB are allowed. The first small segment was now freed and used again, filled quickly, and
doubled the size of all later ones. The next size now follows the size of the file that filled.

**Borrowing** is now up to half of whatever the reserve has left, until a segment comes back. A limit on each extract would let many small ones take everything.
A limit by the share of the chapter would refuse a chapter that holds nothing but one quiet event.

**A low disk** passes an absent chapter only once a peer has supplied the extract and there was no room for it. The price is that events which every broker has lost
hold the floor until they expire. That needs more than f lost disks, and an operator can end it.

**The cut below a limit** needs the topic to be an eighth past it, and nothing else to have gone at that checkpoint. Wanting 2f+1 full disks would let f liars keep a stopped
cluster stopped.

## Left undone

A reserve can still be used up within days, by commits within their allowance and by the chapters of idle checkpoints. Execution then waits until the disks get more
space. Refusing all commits before that point would also refuse those that let history go.
