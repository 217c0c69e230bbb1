# A stalled lane's owner may finish its call

From the eighth rules, [the seventh's judge](offered-stalls.md) gives a notice that a call can end in, and two turns in a row share one budget. Go workers size their calls to that notice. It is the same judge with the same clock. What only the seventh rules do is frozen in `stall/seventh_rules.go`.

## The problem

Under the seventh rules an ask was really a cut, since the owner had 1 s. So every wrong verdict repeated events, and the client held calls so short that [handlers fell behind](../bugs/groups/sized-calls-fall-behind.md), and [were cut off all the same](../bugs/groups/honest-calls-cut-off.md). The judge also used "late" where it meant "not advancing", so [a hung worker kept its lanes](../bugs/groups/hung-worker-beside-a-late-one.md) and [a healthy one never regained them](../bugs/groups/lanes-never-return.md).

A long call looks just like a hostile owner, so every second of notice is also the attacker's. The aim was to give it without raising the bound of three stall ages for two hostile members.

## The rules

Times are for the default settings.

1. **The notice is 3.5 s,** which is seven tenths of the stall age, or the handoff deadline if that is less. A lane is asked back at 5.5 s on its clock, as before, and taken at 9 s.
2. **A worker that has halted has 1 s.** It is late with most of its lanes, and has advanced none of those for a stall age, so any call has had its time. An idle or hung worker therefore loses its lanes as soon as it did before.
3. **Two turns in a row last 13.5 s at most,** where two members may be hostile. The clock remembers what the last member used. The next is asked 3 s before its end, but at 3 s at the earliest. After an orderly handover that leaves it 5.5 to 8 s, and it is forgotten once lateness is shared or the lane is withheld. With f = 1, or in a lane that is too hard for anyone, every owner has the whole notice.
4. **A worker that has yet to commit in a lane keeps it until the end, unasked,** and without blame until then. Java's consumer hears of a lane up to 3 s late, and commits 5 s after that. So does one whose last commit was 3 to 5.5 s ago, since a rebalance can have Java commit a part and then wait its 5 s again. If another member has let the lane slip, neither holds, and a new worker is asked at 5.5 s at the latest.
5. In a group of one member, a lane that stands goes to any colleague that has not halted.
6. A member shows nothing by having no late lane until it has had a worker for two stall ages, or since before the oldest late event came.
7. **No excuse outlasts 16 stall ages of lateness that is not shared.** A second count runs as the clock would with no other excuse, and passes with the lane. Past 80 s, or half the lane's age if that is more, debts and backlogs count for nothing until the lane has gained.

A lane that is asked back counts toward the limit of a member that is held back, since it now stays for longer.

Six findings and excuses went, and about as many came. So the judge is no smaller, though two of the new ones only bound the others.

| Gone | Why it is not needed |
|---|---|
| `inherited`, and the take with no notice | Rule 4 covers a colleague's heir |
| `passedOver`, and the excuse for queued lanes after an outage | Such a lane is handed over for load, in good order |
| Late workers' shared lateness, `keepsUp`, and the test of lanes that stand still | One finding, that a worker has halted, serves for all three and for rule 2 |
| The sizer's count of held calls, its probes on a timetable, and its reset of every lane after a cut | See below |

The move of a queued lane for load stayed. A prototype without it let such a lane stand for 57 s in place of 33, and moved it as a stall.

The seventh rules' execution was compared with its release. The released tests of the group's model gave the same records and snapshots in all 1,083 runs that stay under those rules.

## Sizing calls

Each topic's lane keeps its last eight calls, and starts from that topic's latest limit. A line through the means of the larger and the smaller ones gives a fixed time and a time for each event. A call may take two thirds of the notice, divided by how far the worst recent call was over that line. Beside a long fixed time, events may add twice that time, up to a third of the notice.

- A limit grows at most eightfold, and beyond proportion only by the ratio of the sizes that were compared. If events that were cut off come again, it starts from one and only doubles.
- If the limit binds and all recent calls were alike, the next is a quarter of the size.
- A call that is not full leaves room for twice the largest recent one, and a lane's first four such lower nothing.
- A timeout, or [a third failure in a row](../bugs/groups/chance-errors-shrink-calls.md), halves the limit, and its length bounds later calls. That bound rises by a 64th at each success.

Before the vote the budget is the seventh release's: events add about an eighth of the stall age, or up to half beside a fixed time.

| A handler in a backlog, 500 runs of 200 calls | Mean call | Calls over 3.5 s | The longest |
|---|---|---|---|
| 20 ms an event, varying by a quarter | 1.8 s | 0.001% | 3.7 s |
| The same, varying by half | 1.5 s | 0.12% | 9.2 s |
| 0.6 s and 20 ms an event, varying by a quarter | 1.9 s | 0.04% | 5.7 s |
| 2 s whatever the batch, varying by half | 2.0 s, with 959 events of 1,024 | None | 3.0 s |

Choosing a size and noting a call take 0.4 µs together, and allocate nothing.

## The bounds

| In the group's model | Seventh rules | A prototype with 4 s for every owner | These |
|---|---|---|---|
| One hostile member delays an event by | 7 s | About 10 s | 9.6 s |
| Two, with any mix of tricks | 14.0 s | 19.6 s | 14.8 s |
| Rogues that arrive in a storm are contained after | 7.5 s | | 9.5 s |
| Those that arrive over 20 s | 10 to 10.6 s | | 11.9 to 12.9 s |
| A worker that fakes debts keeps its lanes for | Ever | Ever | 88 s |
| The simulated worst day: until rogues are contained, and lanes lost | 9.75 s, none | Not run | 10.5 s, none |

[The bounds in a backlog](offered-stalls.md#all-the-bounds) stand, but for the longer notice. Hostile members can also shelter for 10 s beside a lone honest newcomer.

| On real processes, one run each | Seventh rules | These |
|---|---|---|
| A run of dear events beside a deadline of 1 s | Stuck after 62 s | Done in 6 s |
| A hung worker's lanes, beside a late colleague | Never moved | 21 s, in steps of 10 |
| 0.3 s and 2 ms an event, at 380 events/s: the delay | 14 s, and growing | 2.7 s |
| Four connections for 512 lanes: the longest delay | 25 to 32 s | 5.8 s |
| Calls cut in a burst, and beside a cheap topic | 2 and 3 | None |
| Records repeated after a join in a burst | 3,796 | None |
| Lanes of two workers after one stalled | 3 and 61 at 338 s | Even in 97 s |

## Options that lost

| Option | Why not |
|---|---|
| The whole handoff deadline as the notice | Two members held a lane for 30.4 s |
| A notice of 4 s | One hostile member delayed an event by 10.1 s, which is over two stall ages |
| Asking every owner sooner | A handoff is never called off, so a consumer that commits every 5 s would always lose its lanes |
| Carrying the last owner's overrun on the heir's clock | An heir of a hung owner would be asked within a second |
| Letting an heir win its time back as the lane gets younger | Ages are coarse after 8 s, so a hostile heir won a second for nothing, and an event waited 15.7 s |
| Rule 4 for every heir | Two members passed a lane on before either was asked, and kept it for 59 s beside honest ones that were behind |
| Denying rule 4 to a member that is held back | Rogues were contained after 8 to 8.9 s. But Java's consumers would lose each lane that they got to try, so their member would be held back for ever |
| Treating a withheld lane as merely in doubt while others keep up | An owner could alternate between faking debts and gaining, which runs the clock back |
| Dropping the rule that a slipping member gains no lanes | Rogues that arrive over 20 s lasted 13.9 to 15 s |
| A sizer that doubles under 2 s and halves over 2.5 s | It makes calls of 4 s by design, and 0.8% of those that vary by half outlasted even that notice |
| This sizer, growing eightfold on any comparison | Chance passed for a fixed time, and the longest call took 25 s |

Asking sooner, carrying the overrun and treating a lane as in doubt were judged by argument.

## Tests that changed

- `TestALaneStaysOnlyIfAnHonestBrokerWithholdsItsNextEvent` demanded that debts excuse one member for good. It now wants 80 to 90 s.
- `TestEvenOneStalledLaneMovesInTheEnd` looked at the 40th second, when a member that is held back now has a lane to try. It goes on, under the same bound, until that lane has moved too.
- `TestALaneIsAskedBackForLoadOnlyAfterALongWaitBehindItsWorkersOthers` keeps its cases under the seventh rules. Under the eighth, a lane that drips is asked for after an outage too.
- `TestAWarningAddsNoSourceForAHungCall` waits 10 s for the lane to go, and not 8. `TestTheLogsSayWhyALaneStalled` allows the ask to come a review later.
- `TestSlowPollCostsALaneAndItsCommitOnlyPastTheStallAge` first makes one prompt commit, and lets the other member's worker be there for 10 s. Its times and outcomes are the same.
- `TestBatchesShrinkAfterACutOnlyAsFarAsThatShortensCalls` wants other lanes to start again from one event only if no call has succeeded yet, and has the new budget.
- `TestRoguesGainLittleByArrivingInAStormOrOneByOne` keeps its limits, and is marked. `TestRoguesGainOnlyTheTimeOfAFirstCommitByArrivingInAStormOrOneByOne` holds the present ones.

## What remains

- **One hostile member has 9.6 s.** No rule can give an honest call or Java's first commit that time and deny it to a liar. `TestOneHostileMemberDelaysAnEventByAtMostSevenSeconds` is marked. A member can also keep new lanes 8 s late without blame, by leaving each before it is asked, until its flaps hold it back. It can keep one lane in 64 as late by committing a part every 5 s.
- **Java's consumer can lose a late lane that it inherits,** since the lane's time is mostly spent. `TestJavasConsumerKeepsTheLateLanesThatItInherits` is marked.
- **An heir that is slow to gain has little time.** The table of bounds is for the model's 20 usual seeds. In 2 of 100 with padded lanes, an honest heir lost ground for seconds on such a backlog. In one an event waited 11.3 s beside one hostile member, and in the other heirs were asked for 12 lanes. `TestPaddedLanesNeitherPassTheBoundsNorCostASlowHeirItsLanes` is marked.
- **Java's defaults fit with under a second to spare.** With six clusters and their consumers on four busy cores, 5 runs of 12 lost a lane or more. That was with half a second less for a first commit than it has now.
- **A call of over 3.5 s is cut off if its lane is asked for as it begins,** and an heir's can have less. The table above shows how often uneven calls are so long. No sizer can foresee events that turn many times dearer at once.
- Nothing ran at full size.
