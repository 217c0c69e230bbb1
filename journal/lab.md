# The lab

The lab has no controller, checks every event by sums, and reads a backlog back before it calls anything lost.

## The lab is a timetable, not a controller

### The problem

A run has to span dozens of machines that can lose power or be cut off, kill chosen workers among
hundreds, and report latencies of tens of milliseconds between clocks that differ by as much.

### No controller

The usual design has an agent on each machine that takes commands. That is a remote shell by another
name, and the partitions under test would cut it too. Here every process derives the whole timetable
from the scenario and its seed, and machines share only a start time. What that cost:

- A run cannot start when the cluster is ready or end when it is drained, so `setup` and `drain` are
  fixed. I considered ending once lag had been zero for a while, but a producer stalled on another
  machine could then be acknowledged after the workers had gone, which would read as a lost event.
  A run with a backlog does go on, [to read it back](#telling-a-late-event-from-a-lost-one).
- "Kill the leader" has no one to decide it. Each host asks for the cluster's status half a second
  early and strikes on time. Asking at the time itself could find the successor and kill that too.
- Nobody sees at once that a fault missed. So each fault, lie and flood is counted, and a run in which
  one never happened fails. This paid off on the first day: a broker given both `call-silent` and
  `mislead-workers` never told the second, because the first swallowed the heartbeats that it answers.

Twelve runs started together on one machine, and two of them chose overlapping free ports. A run now
holds the first port of an aligned block for as long as it lasts.

### Killing one worker

A process for each worker would be the real thing, but 3,000 of them do not fit on a few machines, and
a killed process takes with it the record of what it was given, which is the part most worth checking.
So the client takes a dialer, and the lab's holds the sockets. A kill closes them before the client
hears of anything. A freeze leaves them open and unread, and ignores the client's own closes.

### Honest due times

Each producer is a Poisson stream, and an event's timestamp is its due time, so a blocked producer
cannot hide the events that it failed to send. A test stalls a log in memory for one second of four,
and p99 comes out just under a second; a closed loop would have shown almost nothing. Values are slices of one
random pool, so making one copies nothing.

Against that log in memory, at 400,000 events/s from 210 producers, the lab's own work was 4.8 to
5.0 µs of CPU an event and about 23,000 allocations for 1.6 million events (`BenchmarkTheLoadAlone`,
4 cores of a busy machine, three runs). A producer sends at most once a millisecond, and that wait
counts as latency.

### A thousand hosts

Three things that were harmless on 80 hosts grew with the plan. Every process asked the time 20 times a second, of a host that also produced. Every workers' host asked for all lanes twice a second at the end.
And one missing record voided the run. Now the questions are spaced by the size of the plan, the timekeeper can have a host to itself, 16 processes read the backlog, and a missing record is a problem beside the figures.

Outages from outside must be found in the records. The watcher's view of a quorum comes late by its own redialling, which would flatter the time to the first acknowledgement. So each broker notes when it starts, or hears the timekeeper
after a silence. That covers power, freezes and partitions alike, but not a partition that leaves the timekeeper with the minority.

A latency histogram for each lane and second would let the judge leave out hostile workers' lanes exactly, but would take some 50 KB for five lanes. A worker keeps those only for the events that it inherited. Events that queue behind
them still count, so the figure errs on the high side.

## Checking every event without keeping any

### The problem

Three minutes at 400,000 events/s is 72 million events. Even 8 bytes for each, on both the producers'
and the workers' side, is over a gigabyte, and the records have to come off dozens of machines at about
a megabyte each. Sampling would have been easy, but one forged payment in millions is exactly what the
product promises to stop, so a checker that could miss it proves little.

### Options

These were weighed on paper; only the last was built.

- **Self-checking events** (a checksum and sequence number inside the value). This finds forgeries with
  no records at all, but not an event moved to another offset, nor two consumers that saw different
  orders, nor a wrong position in an acknowledgement.
- **Reading the log back at the end.** Retention holds five seconds of full load, and it would check a
  reader rather than what the workers were given.
- **A sum for each block of offsets, on both sides.** Addition does not care which producer, process or
  machine saw which event. It breaks on delivery at least once: after a kill, two workers hold
  overlapping parts of a block, and neither knows where the other stopped.
- **Running sums as equations.** Let P(x) be the sum of a lane's fingerprints below offset x. A
  producer's block says P(b) - P(a) = s, and so does any stretch that a worker got. A union-find with
  distances takes them all, and any equation that closes a cycle with the wrong sum is a violation.

The last needs the overlaps to end at offsets where both workers noted their sums. The new owner starts
at a commit, which is the end of one of the old owner's calls, so each tenure keeps its last 128 of
those. The old owner stopped at some event that was sent before the new owner's first call, so a new
tenure notes its sum after each such event, up to one block. The tests forge one event that only the
killed worker saw, and one that only its successor saw again, at block sizes of 1, 16 and 4,096.

With a block size of 1 the same code is exact, and can tell an event of unknown outcome from an invented
one. The simulator uses it that way, so there is one checker.

### What it came to

A 20 s run at 50,000 events/s left about 195 KB for each of four load processes, and matched all
999,048 events. Most of that is histograms and tenures, which do not grow with the rate.

I got one thing wrong. The first version kept the content hash of each event of unknown outcome, on
the guess that there would be few. An overloaded run on separate machines left 1.8 MB on a producers'
host after 20 s. The suspicion fell on the block size, but that record held 1,925 block sums and 185,129
such hashes. Those hashes cannot be used unless the block size is 1, so now only their number is kept.

Fingerprints are 32 bits and not cryptographic: the lab's liars do not aim at the checker.

## Telling a late event from a lost one

### The problem

A starved run ended before its backlog drained, and the lab reported `nothing-lost` as broken. The events were probably late,
but nobody had shown it. A check that cries wolf under overload hides a real loss just where one is likeliest.

### Options

| Option | Why not |
|---|---|
| A longer `drain` | Every healthy run pays for it, and no length is enough |
| Keep workers going while they make progress | It changes the run's figures, and still proves nothing when its bound is reached |
| Ask the brokers where the lanes end | That is their word. The events may be gone or changed |
| **Stop on time, and read the backlog back** | Chosen |

Each workers' process reads its share of the lanes from the committed offsets. An undelivered event is late only if such a read began
at or before it and reached the last acknowledged offset. Its content goes into the same sums as any delivery. An earlier replay
does not count, since the event may have been lost since. A late run still fails, but as a missed target.

The lab has [no controller](#the-lab-is-a-timetable-not-a-controller), so each host asks the cluster whether all is committed, from the moment that producers
stop waiting. In a healthy run the answer comes before the end, and nothing is longer. Otherwise a host keeps its servers up for
`overtime`, since it cannot know when another has finished reading. If the read does not finish either, the rest counts as lost.

### Moves, judged always

With hostile workers or outside faults no move needed a cause. Now hostile workers have stays like the others, and excuse only the
moves that they touch. A member that had a lane taken could also gain lanes with no cause for ever. I first meant to let that lapse
with its strikes, but those last two minutes each, about as long as a run. The excuse now ends with the need: the giver must have had
two lanes more than the taker. The records of the full-size run pass these rules once its hostile workers are given stays.

The audit looked away for 20 s after any stall, because a member could be held back with nothing to show for it. That was the
product's fault, since an operator could not see it either. Such a member is now listed, and the audit judges every state at rest.

### Two false alarms that were left

**A fixed overtime.** With 150,000 events uncommitted, two cores and an overtime of 2 s, the read was cut off and the lab reported
`nothing-lost` broken 20 times. Calling unread events "unknown" would have hidden a real loss behind a slow read. The overtime now bounds
only the time without progress, and the same run has no violation. A retry that gets no further is no progress, so a read of lost events still ends.
On several machines, a reader keeps a named producer open, and the servers' hosts stay while they see one. With an overtime of 1 s they stayed the 4 s that a read took.

**A seizure that nobody heard of.** A starved run broke `fewest-moves` twice, both times in its last second. The checker excuses repeats
only if the old owner was told that its lane was taken, and workers are unplugged at the end. The lab now also reads the group's history
of moves. In another starved run that history named 196 epochs whose owners had reported them taken, 39 whose owners had reported
nothing, and none of the 115 that were handed over in order. A seizure counts as a lost lane, and never overrules what an owner was told.

### Two checks that were still loose

With outside faults, only lanes that a rogue had held counted as late, so no harm to the others could fail such a run. The lab is not told of those faults, but they leave traces: a pause in all
acknowledgements, an honest broker that goes or comes, a worker that expires. Other lanes are now excused only during one, and for as long again plus 5 s. A hostile member's broker leaves no such trace, or it could excuse itself.

The death of any hostile worker excused every move of the next 15 s, so beside workers that keep dying no move needed a cause. A death now excuses only a handoff that it fell in, and none once
its member is sure to be held back, since its joins then draw no lanes.
I planted a bug that swaps two honest workers' lanes now and then, and ran `rogue-workers.toml` once with each check. The old one passed it, and the new one found 7 moves with no cause.
