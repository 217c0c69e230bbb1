# A backlog is gathered only where it is served, and has no limit of its own

## The problem

At full size the wall is the stores' links. After a loss of power beside two liars, the group was level after 14 to 24 s, or never, where the goal is 10. The records of `501efc81` on 268 machines showed three things.

- **Every member gathered and swept every late lane,** though only f+1 serve each. In a backlog a store sent its siblings 81 MB/s, where what it delivered needed 49. The liars' stores served nobody, and still exchanged 40 to 65 MB/s each.
- **Late owners waited for their allowance** while links had room. One store's consumers did for 58% of the drain.
- **Delivery came back 2.5 s after acknowledgements.** Each member first swept every lane from its commit, which was over a second behind what workers had. It sent those events to homes by the lanes' numbers, from where they crossed again.

## What was built

| Rule | Where |
|---|---|
| A member gathers and sweeps a working group's late lane only for an owner that it serves. A group with no worker may come to any member, so all keep its lanes, as before | `sweep/survey.go` |
| An owner that has just come reads for itself at once, while those that do so at a home have under a tenth of its part of the lanes. Below that share the sweep reads event by event too | `feed/late.go` |
| The others wait for the sweep, and the home asks for a survey. That comes within 5 ms and 20 µs for each late lane, where it took up to a second | `feed/late.go` |
| While a working group is late, a store keeps its latest bundles in memory for as long as they fit in `spool_bytes`, up to 512 MiB. That is 7 s of the full load. So a new source needs no disk, which is what gathering everything had bought | `store/recent.go` |
| What a voted group needs is not charged or paced, unless the group has a *rival*: other voted groups that are on time with an eighth as many events | `feed/backlog.go` |
| The voter says who has a rival, by commits. A feed had guessed it from its subscriptions | `sweep/survey.go` |

These went: the gain of 2 to 5, the shares of a group's last lanes, the leeway's second threshold, and the floor by a server's former load. A group with a rival, and an own group, still earn 0.25 to 2 times what is appended.

## What a hostile worker can do

| It | Answer |
|---|---|
| Keeps changing sources | Its reads take its own member's turns at the disks, and go by its credit. If many do, each member sweeps their lanes once, which is what every member did for all lanes |
| Comes and goes, to leave many small holes, each of which would take a passage | A lane that is held in over three ranges is swept as one hole |
| Asks for the same events again | They are needed three times at most, as [for debts](diversions.md), and are then charged |
| Hangs up on its reads | Those are charged. A member that is in debt, and has lately wasted as much as it needed, is paced as before |
| Gives credit for one event at a time | It is paced as before, unless it has given credit for 16 KiB |
| Claims to be on time in another group | Only commits count, and those need f+1 vouchers |
| Makes homes ask for surveys | They come no oftener than while owners starve |

## Figures

The case is a simulated loss of power for 7 s beside two liars, two narrow stores and a slow voter. Its members have four stores, so at least 0.75 of what is delivered must cross between siblings. Runs are chaotic.

| Build | Crossed for each byte delivered | Seconds until level |
|---|---|---|
| `501efc81`, seeds 1, 2 and 3 | 1.15, 1.04, 1.06 | 23, over 35, 29 |
| Only what is served is gathered, seeds 1 and 2 | 0.96, 0.90 | 28, over 35 |
| **And no gain or leeway for a group with no rival** | 0.93, 0.90 | 21, 23 |
| And nothing is gathered for an owner that is far behind, which reads all for itself | 0.89, 0.83 | 28, over 35 |

No run lost a lane. What still crosses in vain is what a source had gathered for an owner that then left it. The last row avoids that, but its lanes wait a round trip to the voter and the siblings for each read, so it lost.

In the first 4 s after an outage of 5 s, workers handled 3.4 and 2.5 s of load, against 3.1 and 2.0. The simulator shows only 0.5 s of the 2.5 s without delivery.

`BenchmarkLastingOverload`, with the ration of that time, had backlogs of 2.4, 4.6 and 8.5 s, and producers were level after 13, 10 and 15 s. [Before,](short-of-processors.md#the-ration-or-debts-in-the-trailing-rule) those were 5.4, 3.5 and 3.6 s, and 16, 15 and 20 s.

## Costs

- A store can take 512 MiB more memory in a backlog. A member that serves no late lane no longer fills its spool.
- A source that a worker turns to in a backlog of over 7 s reads that worker's lanes from its disks, event by event.
- An own group that is late as a whole earns at most twice what is appended, where it could earn five times. It has replays and the leeway too.
- A voted group that is on time with under an eighth of a late one's events shares the links with that one's drain.

## Tests that changed

| Test | Change |
|---|---|
| `TestWhatIsSweptFollowsFromTheGroupsAndTheSpools` | A working group's lanes are not kept, and are swept only for an owner. Three cases that had no owner now have an idle group, and so do the other tests of that package |
| `TestOnlyAGroupThatIsLateBesideAnotherEarnsByTheDelayOfNewEvents` | Became `TestOnlyAGroupThatIsLateBesideARivalEarnsByTheDelayOfNewEvents` |
| `TestTheLastLanesOfAGroupThatWasLateEarnWhatTheOthersNoLongerTakeButNotForEver`, `TestALateGroupKeepsItsRateWhenAppendsAreHeldBack` | Went with their rules. `TestAVotedGroupsBacklogGoesAsFastAsItCanBeHadUnlessItHasARival` asks for more, with nothing appended |
| `TestAnOwnerWaitsForWhatTheSweepHasPromisedButNotForEver`, `TestAnOwnerThatIsFarBehindWaitsForTheFirstSurveyButNotForEver` | Their topic has nine lanes, so that no owner reads for itself |
