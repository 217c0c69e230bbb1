# Healthy workers lose lanes or sessions, and hostile ones keep too many

Floods and pauses have [a file of their own](floods-and-pauses.md). Each case here that is open has a marked test, which was seen to fail. The fixes of [the collapse after a backlog](collapse-after-a-backlog.md) did not close them.

| What happens | Marked test | What is known |
|---|---|---|
| A worker loses lanes that nearly all its sources are late with | `TestAWorkerKeepsLanesThatNearlyAllSourcesAreLateWith` | [Its own file](events-that-never-arrive.md) has the attempts |
| A late group on links that cannot carry it delays the others, and can cost lanes | `TestALateGroupThatTheLinksCannotCarryKeepsNoOtherASecondLate` | The first group's p99 is 6.2 s at 22 MiB/s, and was 6.1 s before those fixes. At 30 MiB/s one seed gave 650 ms and three lost lanes, against 523 ms and none |
| A site's loss delays the other sites' events | `TestASitesLossAndReturnOnNearlyFullLinksKeepNoOtherMemberASecondLate` | The simulator shows only 1.05 s, on links that carry 1.1 times the load, where real machines showed 2 s. No fix was tried |
| With many clients on two slow cores, the p99 is 1,046 ms against a goal of 250 | `TestOverloadsMeetTheGoalsThatTheyAreKnownToMiss` | The cores are full with no backlog at all. No fix was tried |

The case of 20,000 producers was not run.

Another of the goals for overloads is now met on its one seed, and checked: the longest stall of `GroupFarBehind` went from 2.13 to 1.60 s. The recovery of `PowerLoss` went from 10.23 to 9.68 s, but [that was chance](../brokers/slow-after-a-power-loss.md).

**Found by** the models that reviewed the fifth release.

## A crowd without a quorum

**How it showed.** `crowd-without-quorum.toml` at 5,000 events/s passed with the fourth release, and lost 110 lanes on 32 idle cores with the fifth.

**A cause in the lab.** The count of load processes followed the cores alone. Since the fourth release, each delayed connection also keeps a timer's descriptor. So when the outage has every producer dial every voter, a process with 1,250 of them passes a limit of 20,000 open files, and its workers cannot connect. That showed on 19 cores. I did not repeat the failing run on 32, so it is the likely cause there, and not a proven one.

**Fix.** The lab now also counts the files that a scenario's clients need. `TestACrowdIsSpreadOverProcessesHoweverFewTheCores` holds that. The scenario then passed on 32 cores, with no lane lost and no member held back. With 1,400 producers and 85 workers it passed on nine. With 2,400 producers, nine cores were full and the run failed, as did the fourth release's. Both also ran out of files.

## A late group: what was tried

A late group gives way only while appends are slower than usual, and that figure drifts up. It also stops giving way once it has made the first group late too. On three seeds each, the first group's p99 was:

| Change, each added to the last | p99, s | Lanes lost |
|---|---|---|
| It goes on giving way to a group that it has made late | 4.8 to 6.2 | 0 to 2 |
| It also slows down while that group is late | 3.8 to 5.7 | 0 to 5 |
| It may fall to a twentieth of what is appended, from a quarter | 4.9 to 5.8 | 0 to 18 |
| It starts at a tenth | 3.0 to 4.6 | 0 to 8 |
| It slows down whenever the store's gathering is slow | 2.0 to 4.4 | 0 to 4 |

None came near the goal of a second, and a starved group lost lanes, so none was kept. The late group still handled 60% or more of what arrived, so most of its traffic is not governed by that gain. I did not find which part that is.
