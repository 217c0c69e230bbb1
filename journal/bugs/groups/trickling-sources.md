# An owner was blamed when its sources trickled

It moved lanes and repeated calls, and lost no event. The tables and the cause are from before the fix.

**How it showed.** On [the worst day at full size](../../decisions/spool.md#on-separate-machines), four healthy workers lost six lanes soon after every server was killed. A small cluster in simulated time shows a fault that would explain it. Its stores restart just after a burst in one lane, no sweep helps them, and each read brings about one event. The owner handles at once all that it gets. These are for one seed, with the default stall age.

| A read takes | Debts that feeds told for that lane | The owner |
|---|---|---|
| No time | | Keeps up |
| 200 ms | None | Loses the lane for stalling after 5 s, with all that it was sent committed |
| 400 ms | 3 | The same, after 5.5 s |
| 900 ms | 18 | Loses it at the deadline after 6 s, with four handled events still to be vouched for |
| 2 s | | Keeps it, though it is over 10 s late |

So a source that is slow harms an owner more than one that has stopped. In an earlier form of the test, reads of 700 ms and 1.2 s cost lanes too, and those of 1.5, 3 and 20 s did not. With the sweep on, the backlog was mostly gone in seconds and no lane was taken for stalling, though one moved for load.

**Cause.** [A debt](../../decisions/offered-stalls.md#what-sources-say) is for one event, while the lane's clock goes by its age. Three things each end a debt when the lane advances, however little.

1. A feed begins its second of waiting again at each new offset (`surveyWaits`).
2. Execution counts a debt only at exactly the committed offset (`noteDebts`), and commits trail what was sent.
3. Any commit clears the lane's debts (`accept`).

The lane then counts as offered. Its owner does not gain, so a backlog is no excuse, and the other members keep up, so its lateness is not shared.

**Whether that is what happened at full size** is not proved, since the records have neither debts nor the lanes' clocks. They fit it. Three of the four lanes that went at a deadline had 98 to 359 events repeated, as an uncommitted tail would cause, and the two that were handed over had none. But their last events took 7 to 17 s from their due times, when the middle lane's took 13 s, and that includes the wait to be appended. So the records do not show that these lanes' sources were slower than others.

## Options

The first five were built crudely, and none was kept.

| Option | Lane kept with reads of 200, 400 and 900 ms | What a hostile worker could do |
|---|---|---|
| Count debts past the committed offset, and keep them through commits | No, no, no | Read ahead and never commit |
| A wait goes on across offsets | No, no, no, though the last two take 11 s | Drip its credit, as below |
| That, and debts outlast commits | No, yes, yes | Drip its credit |
| That, and debts count past the committed offset | Yes, yes, yes | Drip its credit, or never commit. In the model it then kept its lanes for the whole 2 minutes |
| A wait goes on across offsets, debts outlast commits, and a debt names the offset of a second ago, which the owner must have committed | **Yes, yes, yes** | Drip its credit. As built it could also rewind, so a debt needs the present offset too, as an upper bound |
| The same, but a wait counts only if credit did not limit the read, and the source sends less than arrives | Yes, yes, yes. **Chosen** | Perhaps fall behind on purpose, onto disks that really are slower than the lane, or crowd its member's share with its other lanes |
| A worker says that it is starved | Not built | Say so at will |
| Keep sources from trickling, by a quicker sweep | Not built, but the test's sweep nearly does it | Nothing new. It cannot help once disks or links are full |

**Dripping credit** is what defeats the short fixes. A read is no larger than the owner's credit, so one that grants an event at a time, as each arrives, is nearly always found waiting for the disk with credit in hand. With the fifth option, an honest feed told of such a debt 3, 11 and 15 times in 10 s, for reads of 5, 20 and 100 ms. Today it tells of none. A hostile worker could do that at f+1 honest brokers, and keep a lane late for good.

## Fix

One count replaces the wait at one offset. A feed adds up the time for which an owner waits for it, and takes off the time over which the events that it sends were appended. It owes the lane once it has put that a second further behind. A source that has stopped is the case in which nothing is taken off.

A debt also says how many events were sent in the last 2 s, and counts if the committed offset lies among those. A commit no longer clears it, which gives an owner nothing that it could not have by not committing.

| An owner might | But |
|---|---|
| Drip its credit | A quarter second counts against the debt if any part left less credit than twice its cost. With more, each read may be larger than the last |
| Open its connection only around surveys | So does one in which the lane had something to send and the connection was full |
| Fall behind on purpose | A source that is quicker than the lane owes nothing |
| Read ahead, and never commit | It must have committed what was sent 2 s ago |
| Ask anew, again and again | Then it must have committed the first half of that subscription |

**What remains.** A member can still slow its own lanes at a source by crowding its share with its others, as it could to stop them. Where a lane's sources trickle at different offsets, only the slowest one's debt counts, so the lane's clock is slowed only if f others are short. A worker with little credit for each lane, as on a full link, is owed only by a source that stops.

**Tests.** `TestAWorkerKeepsALaneWhoseSourcesTrickle`, `TestAFeedOwesALaneThatItSendsMoreSlowlyThanItGrew`, `TestAnOwnerCannotMakeADebtByDrippingCredit` and `TestALaneThatTricklesStaysOnlyIfItsOwnerCommitsWhatItWasSent`. The second fails without the check of the connection, and the third without that of credit.

**Found by** a tester, a model that did not write the code, from a guess by the one that made the run.
