# The lab is a timetable, not a controller

## The problem

A run has to span dozens of machines that can lose power or be cut off, kill chosen workers among
hundreds, and report latencies of tens of milliseconds between clocks that differ by as much.

## No controller

The usual design has an agent on each machine that takes commands. That is a remote shell by another
name, and the partitions under test would cut it too. Here every process derives the whole timetable
from the scenario and its seed, and machines share only a start time. What that cost:

- A run cannot start when the cluster is ready or end when it is drained, so `setup` and `drain` are
  fixed. I considered ending once lag had been zero for a while, but a producer stalled on another
  machine could then be acknowledged after the workers had gone, which would read as a lost event.
  A run with a backlog does go on, [to read it back](late-or-lost.md).
- "Kill the leader" has no one to decide it. Each host asks for the cluster's status half a second
  early and strikes on time. Asking at the time itself could find the successor and kill that too.
- Nobody sees at once that a fault missed. So each fault, lie and flood is counted, and a run in which
  one never happened fails. This paid off on the first day: a broker given both `call-silent` and
  `mislead-workers` never told the second, because the first swallowed the heartbeats that it answers.

Twelve runs started together on one machine, and two of them chose overlapping free ports. A run now
holds the first port of an aligned block for as long as it lasts.

## Killing one worker

A process for each worker would be the real thing, but 3,000 of them do not fit on a few machines, and
a killed process takes with it the record of what it was given, which is the part most worth checking.
So the client takes a dialer, and the lab's holds the sockets. A kill closes them before the client
hears of anything. A freeze leaves them open and unread, and ignores the client's own closes.

## Honest due times

Each producer is a Poisson stream, and an event's timestamp is its due time, so a blocked producer
cannot hide the events that it failed to send. A test stalls a log in memory for one second of four,
and p99 comes out just under a second; a closed loop would have shown almost nothing. Values are slices of one
random pool, so making one copies nothing.

Against that log in memory, at 400,000 events/s from 210 producers, the lab's own work was 4.8 to
5.0 µs of CPU an event and about 23,000 allocations for 1.6 million events (`BenchmarkTheLoadAlone`,
4 cores of a busy machine, three runs). A producer sends at most once a millisecond, and that wait
counts as latency.

## A thousand hosts

Three things that were harmless on 80 hosts grew with the plan. Every process asked the time 20 times a second, of a host that also produced. Every workers' host asked for all lanes twice a second at the end.
And one missing record voided the run. Now the questions are spaced by the size of the plan, the timekeeper can have a host to itself, 16 processes read the backlog, and a missing record is a problem beside the figures.

Outages from outside must be found in the records. The watcher's view of a quorum comes late by its own redialling, which would flatter the time to the first acknowledgement. So each broker notes when it starts, or hears the timekeeper
after a silence. That covers power, freezes and partitions alike, but not a partition that leaves the timekeeper with the minority.

A latency histogram for each lane and second would let the judge leave out hostile workers' lanes exactly, but would take some 50 KB for five lanes. A worker keeps those only for the events that it inherited. Events that queue behind
them still count, so the figure errs on the high side.
