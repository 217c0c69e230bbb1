# Blaming a worker only for what it was offered

From the seventh rules, one judge decides when a lane is taken from its owner (`core/group/stall`). The three earlier ones stay frozen, for replay. The eighth rules [change its notice and some excuses](notice.md).

## The problem

The earlier judges saw only that a lane was late, and guessed whose fault that was.

- On six cores, a group that started 60 s late on 4,096 lanes lost 2,592 and 2,847 lanes for stalling. Probes showed that brokers had rationed the backlog, and then blamed its owners. At the full load, healthy workers lost 4,478.
- Each wrong guess had been met by an excuse: for few lanes, busy lanes, lanes beside a flood, lanes that gain, and heirs. Hostile workers could use them all, and delay a payment for 8 to 20 stall ages.
- A lane that was taken still waited out a deadline. At the full load, hostile workers' lanes stood for 11 s.
- If one member had all the workers, a hung one kept its lanes.

The goals were that no healthy worker loses a lane in a backlog or to any f brokers, that two members' hostile workers delay no event by over three stall ages, that a hung call loses its lane in any group, and that a stalled lane waits for no handoff deadline.

## What sources say

A source *owes* an owner a lane's next event once it has put the lane a second further behind, by stopping or [by trickling](../bugs/groups/trickling-sources.md), while the owner had credit and a clear connection (`feed/debts.go`). It owes nothing to one that has just asked anew, or whose member has [diverted it to other things](diversions.md).

Stores tell their voter, which states the debts twice a second in the request that also calls workers silent (`presence/debts.go`). A statement counts for 2 s, or [for 6 s if no other follows](../bugs/groups/debts-that-did-not-count.md). Execution counts a debt only if the owner has committed what that source had sent 2 s before, and nothing that it has yet to send.

| Brokers that owe the first uncommitted event | The event is | The lane's clock |
|---|---|---|
| f+1 or more | Withheld | Runs back |
| At least one, and f+1 with those that are *short* | Doubtful | Runs at an eighth of the pace |
| Otherwise | Offered | Runs |

A lane that is withheld or in doubt does not move for load either, since its worker can take the wait for its own slowness.

A broker is short while it owes events to over f of the group's members, or to all. So hostile members cannot make an honest broker short.

**No f brokers excuse a hostile worker.** Both excuses need f+1 statements, and so an honest broker that really keeps that worker, or an honest member, waiting.

**No f brokers make an honest worker look stalled.** If the event counts as offered, either at most f honest brokers owe it or are short, or none of the worker's honest sources owes it. In the first case f+1 honest brokers have sent it or have room to. In the second only liars hold it up. A worker may be slow to turn to spares, so [it is warned half way, and then asks every broker](warning-before-a-stall.md).

Nothing is sent or kept while no owner waits. A debt takes about 8 bytes a lane and 9 a worker. With 4,096 lanes and 3,000 workers, each waiting at three of seven brokers, a statement has about 26 KB. One lists at most 8,192 lanes, which members share evenly.

## The clock

A lane is late from half the stall age, and has a clock from then until it is on time. The clock runs as the lane gets older, and falls as it gets younger. It also runs at an eighth of real time, so that a lane cannot stay late for ever. One review past the stall age, the lane is asked back, and a fifth of a stall age later it is taken.

Sources cannot tell whether a handler is slow for a good reason. So the clock also runs back in two cases, neither of which f members can bring about:

1. **Lateness is shared,** because over f members are behind and at most f keep up, or all are behind. That covers an outage of a database, and an overloaded group. It does not cover a member that is behind in twice the part of its lanes that an honest one is, a lane that is twice as late as an honest member's, or one that, like its worker's lanes together, gets under an eighth of the usual work while others work.
2. **The lane has a backlog that is nobody's fault, and it or its worker gains.** It has one after it was withheld, shared lateness, or had no owner, and just after an outage. That lasts four times the lane's age then, and at least eight stall ages. If only its worker gains, [its clock runs at an eighth of the pace](../bugs/groups/hung-call-in-backlog.md), and the owner is asked for it without blame [once it has stood for four stall ages, or is about to stall](../bugs/groups/queued-for-one-review.md). Just after an outage, or in a group of one member, that holds only for a lane that stands still while its worker advances most of its late ones.

### Why three stall ages

With no backlog, neither case holds, so a lane's age less its clock rises only when a new member is given time. That happens only if the last member's clock was past half the stall age, and by no more than that member used. Such a member has then spent its turn, and gets the lane again only after every other. A lane that is passed on earlier carries its clock with it, and spends no turn.

So each hostile member adds at most a stall age, a review and the grace, which is 6.5 s by default. Two add 13 s, and marks and the honest heir's first commit add about one more. Reviews come twice a second, so with a stall age of a second or two the bound is more than three.

### Lanes that are too hard for anyone

From outside, a flood, a poison event and a long call look like a hostile owner. The bound then forces the first f+1 members to have only a stall age each. After that one of them was honest, and each later owner may double the lane's age. Nobody is blamed for a lane in which the owner commits as much as a usual lane gets, or for its worker's others while they are still served. A member's first loss of a few lanes in a minute is forgiven too.

### A group of one member

Its workers can harm only their own member, so a lane moves only if it stands still, and only to a colleague that keeps up. That takes two stall ages if most of the worker's lanes stand still, and otherwise eight. A worker that hangs then rests, as one that sheds load does, or evening out the counts would give it other lanes at once.

## Options that lost

| Option | Why not |
|---|---|
| Sources say what they have offered, and 2f+1 must | A worker asks only f+1, so every late one would have to subscribe at all seven. In a backlog that is 7/3 of the copies, which is the very feedback that collapsed delivery. Counting a broker with room as having offered needs no subscription, and no message to the worker |
| A new field in reports | Reports are sent again for every block, and a leader may leave out the same f for ever. A request is sent once, and a leader that leaves it out is replaced |
| Offsets for each broker, kept in the state | Comparing with the committed offset as the statement is executed leaves only a time for each broker, which a commit clears |
| One bit for each broker, "I am behind" | It would excuse every hostile worker throughout a backlog |
| No excuse for shared lateness | Any outage of a database would move every lane, and cancel every call, every few seconds |
| A clock that goes by counts of events, and not by age | An owner could drip for ever once a lane's events stop |
| Half a stall age for each heir | The bound falls to about 11 s, but an honest heir at half its capacity needs 3 s for its first call on 5 s of events |

Only the chosen design was built. The others were judged by argument.

## What failed on the way

- A lane that was taken at its deadline had no owner for the rest of that review, and so passed for a backlog that was nobody's fault. The next hostile owner kept it for 19 s.
- An honest member that was gaining on a lane spent its turn when a hostile one joined and drew the lane away. The first hostile member then had a second turn, and events waited 15.4 s.
- A lane's pace was first its moving sum, which remembers its last owner for seconds. An idle heir then seemed busy. The clock now keeps its own sum.
- Shared lateness first needed most of a member's lanes. Where a third of each member's were slow, 126 to 256 lanes moved. It now takes more than one lane in 64 that is not flooded.
- Busy was first judged against what others commit, which a flood raises. Honest members were blamed in 7 seeds of 20.
- Neglect was first judged by lane alone. Kafka's consumers go through a backlog lane by lane, so two healthy ones lost 221 of 512 lanes on real processes, and repeated 1,012 records. The sixth rules lost none there. A worker's work on its other lanes now counts in a backlog, and they lose none.
- A group's only member first had one stall age with a worker that stood still. A consumer that commits every 5 s then lost its lanes, and so did the second of two workers that came back from one outage.

## Figures

| Case | Earlier judge | This one |
|---|---|---|
| The model's two hostile members, with any mix of tricks: the longest delay | Bounded by 13 stall ages, or 21 in lanes that they pad | 14 s, or 2.8 stall ages, in 80 runs |
| Idle, dripping or flapping workers on up to half the lanes: until 95% are on time | Allowed 15 s | 6 to 13 s, and 20 s for those that flap just under the limit, whose events wait 4 s |
| The simulated worst day: until hostile workers are contained | Allowed 15 s | 8.25 s, and no healthy worker lost a lane |
| Stores take 20 s to find one worker's events again, in the simulator | It loses its lanes | It keeps them, and loses all three if no debt is stated |
| One of a member's two Kafka consumers hangs for 40 s, on real processes: the longest wait | Over 25 s | 14.2 s |
| `rogue-workers.toml` on real processes, cut to 128 lanes, 39 workers and 400 events/s: until 95% of lanes are on time | Allowed 15 s | 10.5 s, and no healthy worker lost a lane |

Each is one run, and the earlier judge's are mostly its tests' bounds. At the full load on separate machines, [`brief-day.toml` passed, and `worst.toml` cost healthy workers 6 lanes](spool.md#on-separate-machines), where they had lost 4,478.

## Tests that changed

These demanded the patience that the bound forbids.

- `TestNoMixOfMembersLetsHostileOwnersPassTheBoundsOrHarmHonestOnes`, `TestMembersThatTimeTheirJoinsCannotKeepALaneLate`, `TestEvenOneStalledLaneMovesInTheEnd` and the simulator's contests have the new, lower bounds.
- `TestNoFloodHasAnHonestMemberBlamed` succeeds `TestNoFloodHasAnHonestMemberBlamedOrTakesALaneWithinItsPatience`. It, `TestHonestTroubleIsNotPunished`, `TestAFloodedLaneMovesOnWithoutItsMemberBeingHeldBack` and `TestALaneThatNobodyCanAdvanceBlamesNobodyAndMovesEverLess` allow a hard lane's first f+1 moves, and still allow no blame.
- `TestSlowPollCostsALaneAndItsCommitOnlyPastTheStallAge` succeeds `TestSlowPollCostsALaneOnlyPastTheStallAgeAndACommitOnlyPastTheHandoffDeadline`.
- `TestLanesAreOnTimeSoonAfterAnAttackAndStaySo` allows workers that flap just under the limit 21 s, where it allowed 15. In return, none of their events may wait a stall age.
- Three tests and one case of the earlier judge's excuses now run only under the sixth rules. The seventh have since passed that case too. Four tests of workers, which are about sessions and deadlines, have a stall age of two minutes.

## What it costs, and what remains

- A call or a Kafka poll that takes longer than the stall age is cut off, where one such lane used to have 40 s. Java's default consumer can take 8 s to its first commit in a new lane, so its group needs a stall age of 10 s. A flooded lane moves f+1 times in its first 20 s, where it used to stay for 80.
- While honest brokers are short, one hostile broker can give its workers eight stall ages.
- A writer whose flood really slows over f members' other lanes makes lateness shared. Hostile owners may then be twice as late as those, in twice the part of their lanes.
- A member that replays more history than its workers are sent of old events has few debts stated, and so only the two other excuses.

## All the bounds

If one member has all the workers, a lane moves only when it stands still: for two stall ages if most of its worker's do, and otherwise for eight.

With seven members at work, one can hold a quarter of the lanes, or a third while others are held back. With no backlog, each hostile member can delay an event by a stall age and a fifth, and a second. So two stay under three of the default stall ages. In a backlog they can be twice as late as honest members. Once the others have caught up, a lane that waits behind its worker's others moves for load once it has stood for four stall ages, or stalls after eight. A hostile broker can win them eight stall ages while the others are short of room. Once f+1 members have failed with a lane, each may double its delay.
