# Telling a late event from a lost one

## The problem

A starved run ended before its backlog drained, and the lab reported `nothing-lost` as broken. The events were probably late,
but nobody had shown it. A check that cries wolf under overload hides a real loss just where one is likeliest.

## Options

| Option | Why not |
|---|---|
| A longer `drain` | Every healthy run pays for it, and no length is enough |
| Keep workers going while they make progress | It changes the run's figures, and still proves nothing when its bound is reached |
| Ask the brokers where the lanes end | That is their word. The events may be gone or changed |
| **Stop on time, and read the backlog back** | Chosen |

Each workers' process reads its share of the lanes from the committed offsets. An undelivered event is late only if such a read began
at or before it and reached the last acknowledged offset. Its content goes into the same sums as any delivery. An earlier replay
does not count, since the event may have been lost since. A late run still fails, but as a missed target.

The lab has [no controller](lab-timetable.md), so each host asks the cluster whether all is committed, from the moment that producers
stop waiting. In a healthy run the answer comes before the end, and nothing is longer. Otherwise a host keeps its servers up for
`overtime`, since it cannot know when another has finished reading. If the read does not finish either, the rest counts as lost.

## Moves, judged always

With hostile workers or outside faults no move needed a cause. Now hostile workers have stays like the others, and excuse only the
moves that they touch. A member that had a lane taken could also gain lanes with no cause for ever. I first meant to let that lapse
with its strikes, but those last two minutes each, about as long as a run. The excuse now ends with the need: the giver must have had
two lanes more than the taker. The records of the full-size run pass these rules once its hostile workers are given stays.

The audit looked away for 20 s after any stall, because a member could be held back with nothing to show for it. That was the
product's fault, since an operator could not see it either. Such a member is now listed, and the audit judges every state at rest.

## Two false alarms that were left

**A fixed overtime.** With 150,000 events uncommitted, two cores and an overtime of 2 s, the read was cut off and the lab reported
`nothing-lost` broken 20 times. Calling unread events "unknown" would have hidden a real loss behind a slow read. The overtime now bounds
only the time without progress, and the same run has no violation. A retry that gets no further is no progress, so a read of lost events still ends.
On several machines, a reader keeps a named producer open, and the servers' hosts stay while they see one. With an overtime of 1 s they stayed the 4 s that a read took.

**A seizure that nobody heard of.** A starved run broke `fewest-moves` twice, both times in its last second. The checker excuses repeats
only if the old owner was told that its lane was taken, and workers are unplugged at the end. The lab now also reads the group's history
of moves. In another starved run that history named 196 epochs whose owners had reported them taken, 39 whose owners had reported
nothing, and none of the 115 that were handed over in order. A seizure counts as a lost lane, and never overrules what an owner was told.

## Two checks that were still loose

With outside faults, only lanes that a rogue had held counted as late, so no harm to the others could fail such a run. The lab is not told of those faults, but they leave traces: a pause in all
acknowledgements, an honest broker that goes or comes, a worker that expires. Other lanes are now excused only during one, and for as long again plus 5 s. A hostile member's broker leaves no such trace, or it could excuse itself.

The death of any hostile worker excused every move of the next 15 s, so beside workers that keep dying no move needed a cause. A death now excuses only a handoff that it fell in, and none once
its member is sure to be held back, since its joins then draw no lanes.
I planted a bug that swaps two honest workers' lanes now and then, and ran `rogue-workers.toml` once with each check. The old one passed it, and the new one found 7 moves with no cause.
