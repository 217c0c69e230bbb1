# A healthy worker loses lanes whose events do not reach it

This is open. The models that reviewed the fifth release found it.

## When its sources believe that they have sent

**How it shows.** In `TestAWorkerKeepsLanesThatNearlyAllSourcesAreLateWith`, one worker's events vanish between three brokers of four and the worker. All else passes, and the group's other worker keeps up. The lanes are taken after a stall age. No event is lost, and the worker gets lanes again afterwards.

### An argument that no fix can exist

Take a second run, in which all brokers and links are sound and the worker is hostile. It throws the same events away as they arrive, and otherwise runs the honest program. Every broker then sends and receives just what it does in the first run, at the same times. So all of them, and the group's rules, must act alike in both.

In the second run, the manual promises that one hostile owner of many lanes delays an event for a stall age, and one more while the lane is taken. So the lanes must move then, and therefore move in the first run too.

- To wait, or to believe the worker's word that it got nothing, lets a hostile owner stall for as long.
- To refuse the worker, or to have it hand the lanes back, takes the lanes from it just the same.
- Brokers could attest that they have yet to send, but in both runs they have sent.

Moving the lanes is also the only thing that gets their events handled.

An independent reviewer (a model) broke this: on paper, one broker's events still reach the worker, and it could pass on the others' signatures with them, so the argument holds only where no honest broker's do. So it is open.

## When the worker is short of processors

In the marked `TestAWorkerThatIsShortOfProcessorsForAWhileKeepsItsLanes`, a worker's timers are 4 s late for 10 s, and it loses its lanes. No fix was tried, since brokers see what they would of a worker that stalls on purpose.

## When its sources are short of processors

That argument does not cover sources that know that they are late.

**How it shows.** In `TestWorkersKeepTheirLanesThroughABacklogOnCoresThatWereAlreadyFull`, four slow cores are full before the outage, and the p99 is then already over a second. A worker that joins during the backlog inherits hundreds of lanes, and each source takes 5 to 11 s to come round to one. Some lanes therefore get no commit for a stall age while others do, and are taken as neglected. Of seven seeds, two lost lanes, and in six most of the backlog was still there after 45 s. In three it had grown.

**Attempts.** Each was tried on three such sites with three seeds each. These are the lanes lost in the nine runs, of 4,096.

| Change | The lightest site | With 40 workers | The heaviest |
|---|---|---|---|
| None | 3, 1, 4 | 7, 2, 0 | 47, 3, 12 |
| A worker in a backlog commits at once whatever can be vouched for | 4, 1, 40 | 0, 2, 0 | 121, 1, 87 |
| That, and no spare source during a backlog | 1, 2, 3 | 0, 2, 0 | 0, 0, 123 |
| The first, and 32 trips to the disks at once for 8 | 0, 1, 0 | 0, 0, 0 | 101, 0, 0 |
| Only [lateness beside a slight flood](collapse-after-a-backlog.md#lateness-beside-a-slight-flood) counts as shared | 1, 0, 0 | 0, 1, 37 | 82, 20, 0 |

Only the last was kept, for a case of its own, and its runs also had the credit window's quicker probe. Without spares, liars could stop a backlog for good. More trips gave one run that did not catch up, where it had before.

A statement by f+1 sources that they are late was weighed and not built. A member's consumers share its room for reads, so a hostile member can make honest sources late for its own workers whenever it likes.

It has since been built, for the seventh rules, and [a source states no debt to a member whose other reads delay it](../../decisions/offered-stalls.md). `TestAWorkerKeepsLanesThatItsSourcesSayTheyAreLateWith` covers it. The first two cases above remain.

## When its sources' links are full

**How it showed.** In the simulator's `TwiceTheLinks`, healthy workers shed 2 to 5 lanes for load in four seeds of eight. Frames that queue on a source's link look just like those that queue on the worker's own, so it said that it was behind. The group ignores that only when two thirds of the lanes are late, and as few as one worker of eight was. Its sources stated no debt, since they had sent the events.

**Fix.** A worker does not take late events for its own shortage while f+1 brokers say that they are delayed. No lane was then lost in twelve seeds. Trusting any one of its sources did as well on six seeds, but would let a liar keep lanes at a slow worker.

**Cost.** While brokers are delayed, a worker whose own link is too narrow keeps its lanes until they stall.
