# Who gets which lanes

A greedy assignor runs inside execution, and a worker believes the assignment that f+1 brokers send it. Each version of the rules added a step against members that misbehave. The first recognised a stalled lane, and gave strikes. The second replaced strikes by a ceiling and mild penalties. The third has members take turns with a late lane.

## The assignor is two heaps, run once a block

### The problem

Every broker runs the assignor inside execution, so it must be deterministic, bounded and quick: under 5 ms for 3,000
workers and 4,096 lanes. It must move the fewest lanes, keep hot lanes apart, and respect members that must wait.

### Options

Only the chosen one was built.

1. **Minimum-cost flow**, with moves and load in the cost. Exact, but far more code and time than the problem needs.
2. **Work out each worker's quota, then fill it.** Simple until members have limits on what they may gain.
3. **Greedy.** Give each ownerless lane to a worker with the fewest, hottest lane first. Then move one lane at a time
   from a worker with the most. A taker never becomes a giver, so no lane moves twice. A member that must wait just
   drops out of the takers' heap. Chosen, and checked against brute force on random small cases.

It plans over where lanes are headed, not where they are. So a lane that is already between owners can be sent elsewhere
for nothing, and is picked first. A handoff is never called off, because the release may be on its way.

Load only breaks ties. The giver parts with the lane that leaves the two loads most even, and of two as good the
lighter, whose pause delays fewer events. Load alone moved no lane until [workers stated their speeds](slow-workers.md).

### Figures

`go test ./internal/core/group -run - -bench .` on four cores of a busy 32-core Xeon, three runs, 4,096 lanes:

| What | Time |
|---|---|
| A whole block in which one of 3,000 workers expires and another joins | 1.0 to 1.1 ms |
| The assignor alone, moving 2,048 lanes to a second worker | 1.1 to 1.2 ms |
| A block in which nothing changed | 20 ns |
| The look at every lane's age and load, twice a second | 0.08 to 0.11 ms |
| Copying the state for a checkpoint | 2.4 to 2.6 ms |

That left no reason to keep heaps between blocks, which would be more state to restore exactly. The state is kept as
the snapshot's own messages for the same reason: a checkpoint is a copy, with no conversion to get wrong.

## Assignments are pushed unsigned, and silence is counted in replicated state

### The problem

A handoff may pause a lane for 100 ms, and a killed worker's lanes must move within a second. Two brokers may lie
about both. The first design put each assignment in the block's signed tree, and ended a session by one request
that carried 2f+1 signed statements of silence.

### Assignments

1. **A leaf in the tree of the block that changed it.** A broker that restarts from a checkpoint has no such leaf for
   a worker that reconnects, so a second, polled path would be needed. Rejected on paper.
2. **A leaf for every worker in every block.** Work for each worker in each block. Rejected on paper.
3. **Each broker sends the current assignment on its own TLS connection, and the worker adopts one that f+1 sent.**
   Chosen. Nobody shows an assignment to a third party, so a signature adds nothing to the connection's identity. One
   path serves joins, moves, reconnects and ended sessions. The price is that an assignment must be the same bytes
   on every broker for as long as its version stands, so a grant carries the offset at which the epoch began and not
   the moving committed one. A property test restarts a twin from its snapshot before every block to check that.

Only assignments tell a worker that it has lost a lane. A failed commit says the same sooner, but acting on both gave
two paths with different knowledge of the cause.

### Silence

Gathering statements needs another channel between brokers, and someone to gather. Instead each broker submits its
statement as an ordinary request, and execution ends the session when 2f+1 recent ones stand. A kill costs up to
seven small requests.

Statements were first dated by elapsed time, like every other deadline. That was wrong: elapsed time nearly stands
still in an outage, so a statement made just before one would count after it. They now carry block time. This came
to light while writing a lying broker, which had no way to know the elapsed time.

A timer that looks for silence while the last block is recent was also rejected. If every connection is reset as an
outage begins, the 400 ms allowed after a hang-up runs out before the last block stops being recent. So silence is
judged only when a block arrives, and a gap of over a second between blocks gives every worker a fresh start. The
price is up to one idle block period on each takeover.

A fresh start after every gap was a mistake. On a starved machine such gaps came every few seconds, and 7 of 108 killed workers kept their sessions for 22 s or more, one to the end of its run.
Their lanes were then taken for stalling, and their honest members held back. A longer threshold would only move the trouble, and merely stopping the clock would leave less time to dial again after a true outage.
So a worker gets one fresh start until it is heard again, later gaps stop its clock, and one that was already called silent gets neither. Of 36 more kills, at a somewhat lower load, one took 14 s and the rest under 2 s.
That one is about the four timeouts of a busy cluster, since a gap still erases a hang-up that it may have caused.
In `quorum-loss` a worker that had said it was slow was killed during the outage, and kept its lanes to the end of the run. An outage that erases a hang-up now erases that word too, as a broker's restart does.

### A lane that passes through dead workers

On a busy cluster a worker may go unheard for four timeouts, and a lane that passed to three dead or frozen workers in a row had no owner for 16.5 s. At first a broker only allowed a
worker one timeout from a grant, so that each cost 3 s and not 12. That rule stays, for the worker that froze just before its grant. But the chain could still be of any length.

1. **Cut the extra time of a worker that is given a lane, or of all its group.** It needs no change of the rules. But it ends sessions that are only starved, each end grants more lanes,
   and a hostile member can cause a grant whenever it likes. Rejected on paper.
2. **Take a grant back unless the worker confirms it at once.** The worker's lease would have to wait for that, which adds a round trip to every handoff. Rejected on paper.
3. **Order who is unheard, and let the assignor pass them by.** Chosen. It ends no session, and it takes 2f+1 brokers, as silence does.

I had feared that such statements would be commonest under overload. A broker therefore lists all its unheard workers in one, at most twice a second.

In the simulated cluster, four of six workers said that they were slow and then froze, and a fifth was killed. This is how long its lane waited for the sixth:

| The four froze | Before | Now |
|---|---|---|
| At the kill | 9.7 s | 3.6 s |
| 2.5 s before it | 9.2 s | 0.5 s |

An unheard worker stays in the assignor's problem, last among the takers. Leaving it out would change every member's ceiling, so a hostile one could move others' lanes by falling silent now and then.
For the same reason, what it releases comes back to it, and what is on its way to it arrives. At first such a lane went elsewhere. But a worker that was heard just long enough to draw its share
then made 108 moves in 30 s with no join, and now makes 9. A ceiling rises only as far as the members that are heard need. My first try at that left out the lanes of their own unheard workers, and a property test found a lane with no room.

The price is a second move for some lanes when a starved worker is heard again. Descriptions show who is unheard, so that the audit and the lab can allow for that, and for no more than the lanes that were freed meanwhile.

The list was first a repeated number. Running 368 blocks with later fields through this build and the second release showed one difference: a torn list made the block invalid only here. It is now bytes, and all 368 agree.

### The lease

2f+1 answers and 2f+1 statements share only one honest broker, so that one must not do both: a broker answers no
heartbeat while its own statement still counts. Two more conditions came from asking how a woken worker could renew a
lease that it should not have. An answer counts only once the worker has adopted that broker's latest assignment,
and a restarting broker answers nothing while it replays old blocks.

The monotonic clock stands still while a machine is suspended, so a lease outlasted a sleep of any length. Linux has a clock that counts it, but other systems differ, and it misses
a paused virtual machine. So a lease ends by the calendar too. A step of the calendar costs at most a pause until the next heartbeat is answered.

### Releases do not queue

One commit in flight for each worker would be simplest, but a release would then wait out a routine commit's round of
vouchers and agreement, about doubling the pause. Commits are safe in either order, since vouchers may overhang and
credit starts at the committed offset, so a release goes at once in a request of its own.

A worker first took any lane that vanished after it had sent a release for an orderly handoff. A flood of its member's requests
showed that wrong: the release was never ordered, the lane was taken at the deadline, and the worker was told that nothing would
repeat. A list of taken lanes in each assignment would be exact, but grows with lanes times workers. So an assignment carries one
count. When it shows that some release failed, every lane lost in that step is called taken, which errs toward "may repeat".

## A group that is made again under its name

### The problem

Deleting a group and making it again is the only way to move its offsets. Epochs then began again at 1, so a store that fences by epoch
refused all work. The ledger listed both groups' commits as one history, and a running worker joined the new group even if its topic was another.

### The choice

A group's id is the height that made it. Replicated state keeps one small entry for each deleted name, with its highest epoch and
version, and the next group of that name goes on from there. Only a vote adds such an entry. The client reads the ledger from the id's
height on, so brokers' answers did not change. A reader whose place is in the earlier group's time gets an error, since going on would show
it an offset for the second time.

The first rules kept nothing of a deleted group. But they raised an epoch at most once a block, so the height of the upgrade is above
every epoch that they gave, and one entry with that height stands for all their names. Their records carry no id, but each group began by
granting lane 0 in epoch 1, so the client looks for the last such move. It does so only among records from before the upgrade.

### Rejected on paper

- **Start every new group's epochs at its height.** It needs no state, but a description now settles pending changes first, so an epoch can
  rise more than once in a block.
- **One ledger for a name, crediting each offset to its first commit.** Someone who moves offsets back wants the events settled again.
- **Show a description in mid-change, with a version of its own.** A handoff would then show a vacant lane that no worker ever saw.

### Which error a deleted group's worker gives

One audit in several saw such a worker stop with another error than `ErrNotFound`. Its sources had denied its fetch before it heard that its
session had ended. With its connections broken during the deletion, that happened in 8 simulated runs of 8.

Sources could answer "not found" for a missing group. I rejected that on paper: f+1 must give the same refusal, older brokers would still deny, and
a source cannot tell a group that was made again. So a denied fetch ends the session, as a denied commit did already, and the next join gives the cause.

## Telling a stalling worker from a slow one

**Partly replaced.** Strikes gave way to [a ceiling and mild penalties](#who-gets-lanes-when-members-misbehave). How a stalled lane is recognised mostly stays.

### The problem

Two hostile members must not keep more than 5% of lanes late for over 30 s. Yet an honest call that takes 30 s must not
be punished. For one lane the two look the same for those 30 s, so no single age limit can do both.

### The choice

Count lanes. Slow honest calls are few, and an attack needs many. A member with no strike may have one late lane for
each 64 of the group's, for eight times the stall age. Two members can so hold 3% of lanes. Past that count the plain
stall age applies to all of its late lanes.

The rules were tried against modelled workers that drive the real group core (`stall_test.go`): 256 lanes, 30 honest
workers, two hostile members, and default settings. A lane counts as on time with under a second's events waiting.
The figures are the last moment, in a 90 s run, at which under 95% were.

| Attack | First rules | Now |
|---|---|---|
| 24 idle workers, or 24 that drip | 15.5 s | 10.5 s |
| 1,000 idle workers | 15.5 s | 10.5 s |
| 100 joins a second, each dead in 0.5 s | 1.6 s | 1.6 s |
| 20 joins a second, each dead in 4 s | 9.1 s | 8.0 s |
| 20 joins a second, each dead in 25 s | 24.9 s | 14.9 s |
| Stall some lanes and serve the others | 35.4 s | 25.4 s |
| Old workers pass lanes between the two members | never, 12% on time | 12.1 s |

The last row's first figure was taken after the deadline below had been shortened.

On real processes, `tallylab run scenarios/hostile/rogue-workers.toml` sets 80 idle, dripping and flapping workers against
50 honest ones on 512 lanes, at 5,000 events/s, while two brokers call every worker silent. In three runs, lanes on time
fell to 39, 43 and 43%, and were back at 95% for the rest of the minute after 10.9, 12.4 and 12.2 s. The first run was
before departures were counted. No honest worker lost a lane. The machine was overloaded by other work, so these runs say
nothing of latency.

### What failed

- **Stalling in turn.** Lanes taken from one hostile member went to the other, which had served its own lanes well.
  Each wave waited out the 10 s handoff deadline. An owner that has stalled has had its time, so it now gets the
  stall age if that is shorter.
- **Passing lanes back and forth.** Each new member gets a fresh stall age with a lane, and only short sessions counted
  as flaps. So two members lined up thousands of old workers, and each left after 4 s. Now a departure that leaves a
  lane past the stall age counts against the member. An honest machine that dies leaves lanes about 3.3 s old, and is
  not counted.
- **Six times the stall age** for the few slow lanes is 30 s, and took the lane from the 30 s handler. It is eight.
- **Holding back a lone member.** After a strike a member gained one lane at a time, even from its own workers when no
  other member had any. A penalty now applies only in favour of someone.

### Rejected on paper

- **Act only while most lanes are on time.** With 1,000 idle workers the hostile members held 88% of lanes, so that
  test would protect them. The group also counts as healthy if most members are on time.
- **Bar a member for a time, then trust it again.** It would take its full share and stall it again. One lane for each
  wait keeps the lanes at risk to a few.
- **Spare any owner that commits more than most.** One hot lane would let it stall all its others. The late lane itself
  must be moving too.

### While everyone is behind

Nothing was taken while most lanes and members were late. With honest workers that handle half of what comes, idle and dripping ones
so kept their lanes for all of a 90 s test. Age cannot tell them apart there, since every lane grows older, but progress can. A lane is
*neglected* if it gets under an eighth of what a typical member's lanes get, and under a sixteenth of its own events. Such a lane's
clock runs as usual. The typical member, not the typical lane, is the measure, since hostile workers may hold most lanes. In an outage
all sums fade together, so nothing counts unless most members still commit an eighth of their load.

| Under a part of the typical pace | Idle workers held over 5% of lanes until | Dripping ones |
|---|---|---|
| No rule | the end | the end |
| A sixteenth | 20.3 s | 30.8 s |
| An eighth | 17.8 s | 17.8 s |

A review found that the sums do not all fade together. A lane that was quiet has no progress to fade, so with its first events in an
outage it counted as neglected for the seconds that the others' pace took to fall. In a modelled 40 s database outage, 8 such lanes
were taken from honest workers 11 times. A neglected lane's clock now stands still in each review in which most members committed
nothing. The table's last row is unchanged. A higher floor for the pace was rejected on paper: it would have to suit every stall age.

### While a part of everyone's lanes is behind

Every voter and store lost power for 4 s, at 400,000 events/s with 340 workers, and healthy workers then lost 103 of 512 lanes. I expected silence, or deadlines missed in the backlog.
But the records show that all 103 were handed over in good order, as stalled, most of them in one review 9 s after the cluster came back.

The brokers had served the backlog unevenly. The group handled 410,000 to 650,000 events/s, most lanes were soon on time, and the rest got less than came. So the group counted as healthy,
and each of the seven members looked like an owner at half pace: they lost 10 to 23 lanes each. Moving a lane between two such members cures nothing, and holds both back for a minute.

| Option | Outcome |
|---|---|
| Go on excusing for some stall ages after most lanes were late | Rejected on paper. Going by the time of the moves, the group was last unhealthy about 3 s after it came back. So any brief lateness would give a hostile owner as long |
| Excuse while the group commits more than comes | Rejected on paper. Producers were sending their own backlog, so the lag stayed near 1.5 million events for 6 s |
| Excuse while most members have more than a few late lanes | Rejected on paper. Two hostile members need only two slow ones, and can make those by passing on late lanes |
| **Excuse while 2f+1 members each have more than a few lanes that went past the stall age in their own hands** | Done, under the third rules. It needs no new state or constant, and f+1 of those members are honest |

In the model, with every third lane at half pace for 30 s, 215 lanes were taken and all seven members were held back. Now none are. It also closed a hole that I had not looked for:
beside five such members, two idle ones kept over 5% of lanes late for the whole minute, and now do for 10.8 s. The twelve attacks above take as long as before.
The price is that an owner at half pace keeps its lanes for as long as f+1 honest members are slow too.

A second reading found that hostile members could bring that about. Two of them flooded 18 of 256 lanes, at three honest members, and kept their own at half pace for the whole minute. Flooded lanes now do not count,
and it lasts 11.4 s, as it did before the rule.

Lanes that were slow only because their worker had a flooded one still counted. Once modelled, six such workers were cover for the whole minute. Leaving out every worker with a flooded lane ended that, but a lane that is only catching up
looks flooded too, so an uneven backlog then moved 208 of 256 lanes. A worker is now left out only if its flooded lane also gets over twice the usual pace of events. The attack lasts 11.4 s, and the backlog moves nothing.

That has a price. If someone floods a lane of every honest worker during an uneven backlog, the excuse lapses: 337 lanes moved in 30 s and all seven members were held back, much as before the rule. The flood alone moved none.
I left it so. Excusing just the flooded workers would excuse a hostile one that floods itself, since execution sees the same numbers from both.

At 4,000 events/s on one machine, with every broker and store killed for 5 s, no lane was lost in two runs, and lanes were on time 3 and 4 s after the first acknowledgement. The full run was not repeated. Lanes that got next to nothing in it would still move, and the uneven delivery itself is unchanged.

### Catching up just in time

An owner that catches up just before each stall age keeps its lanes. I weighed counting how often a lane is late. The owner would then
catch up just before half the stall age, and honest handlers with 3 s calls would be moved, which is no different from halving the
setting. So the docs state the delay that it can cause, and a test shows both sides: 0.5 s inside the stall age it keeps its lanes,
and 1.2 s past it they are taken.

### The lag that operators see

Lag went by steady time, so that no clock could move it. But steady time skips outages, and a wait of 108 s showed as 62. It now goes by block time, the calendar of the events' own dates, and is never
less than the age. Stalls and the `late` problem still go by the age, or every lane would be stalled when a quorum returns. The price is that lag reads high while 2f+1 clocks are ahead.

A group made on events of nine minutes showed 9.5 s. Execution cannot read an event's date, but retention remembers every lane's end at up to 48 checkpoints, so a new group takes its first marks from those.

## Who gets lanes when members misbehave

This replaces the strikes of [another section](#telling-a-stalling-worker-from-a-slow-one). How a stalled lane is recognised is mostly as described there.

### The problem

Three faults had one root: nothing bounded a member's lanes, and a penalty worked by refusing it lanes, whoever got them instead.
On the modelled crowd, which drives the real group core:

- One member with 600 sessions held all 512 lanes after the others' next deploy.
- Six members with one crash-looping worker each earned strikes. After a deploy the seventh held 244 of 256 lanes.
- An owner that committed 60% of an ordinary lane counted as flooded, and kept it 72 s behind after three minutes.

### The choice

A member has a ceiling on its lanes. A penalty is a limit that starts at the lanes which the member has on time, so it takes nothing
away and a deploy keeps them. It rises by doubling steps, and ends a minute after its last cause. Since it is so mild, it needs no proof
that another member could advance the lane, and the suspicions, the strikes and their decay are gone.

| Measure | First rules | Now |
|---|---|---|
| Lanes of 512 held by one member's 600 sessions, beside 300 or 30 honest workers | 512 | 171 |
| The same, beside 6 honest workers | 512 | 416 |
| Held by two such members, beside 300 | 512 | 342 |
| Lanes of 256 held by the member with no crash loop, after a deploy | 244 | 52 |
| Idle or dripping workers contained after | 10.5 s | 10.5 s |
| Lanes on time at worst, under 1,000 idle workers | 12% | 33% |
| 100 joins a second, each dead in 0.5 s, contained after | 1.6 s | 5.9 s |
| 20 joins a second, each dead in 4 s | 8.0 s | 9.1 s |
| 20 joins a second, each dead in 25 s | 14.9 s | 12.5 s |
| Part of ten minutes with over 5% of lanes late, when two members stall whenever they have no penalty | 74% | 7% |

Fast flapping is contained later than before, because all sessions that end in one second count once. That is what spares a member
that is cut off.

On real processes and a busy machine, `scenarios/hostile/rogue-workers.toml` was back to 95% of lanes on time after 11.5 s, and no honest worker
lost a lane. At a fifth of its rate it missed its 30 s, with 33.5 s, where the first rules took 52.9 s. Events there kept waiting about 3 s, I think
because a dripping worker nearly keeps up with so quiet a lane. That is inside the stall age, which no rule touches. Each is one run.

### What else was tried

Each row changes one thing in the chosen rules.

| Variant | Result |
|---|---|
| A ceiling of twice the others' average | One flooding member holds 128 lanes and two hold 256. No test failed. I kept three times, so that an honest member with three times the others' workers is still exactly even. |
| A ceiling that never yields | The flooding member holds 171 beside 6 workers too. But beside an honest member with 100 workers, a member's one worker got a quarter of the lanes and was held back, and five workers left 25% of lanes late. |
| A flat limit for a minute, with no steps | Nine of twelve attacks were back after about 75 s. |
| A limit that starts at no lanes | The member with no crash loop held 110 of 256. An attack that serves every other lane was never contained. |
| No exemption for flooded lanes | Flooding one honest member's lanes moved 239 lanes, and held honest members back. |
| Not adding up a member's time with overdue lanes | Every existing attack was still contained, so I nearly dropped the rule. Then I wrote one in which old workers of two members wait in line and die every 4 s. Without the rule, 25% of lanes were still late after 29 s. |
| 30 seconds with a flap in a minute, not 6 | Every attack was contained as soon, since the rule above catches workers that leave lanes late. The flap rule stays for workers that churn lanes while keeping them on time, which I did not measure. |

On paper I rejected counting a member's workers up to a multiple of the median member's. That bound changes with every join, so it
would move lanes that need not move, and members with one worker each could pull it down.

### What remains

Sessions and real workers look alike, so a small fleet cannot be both protected from a flood and spared from overload. The ceiling
chooses the second below about 22 honest workers. Two hostile members can hold two thirds of the lanes while they keep them on time.

### A second look

The figures above are for the rules as first written. Trying honest fleets of other shapes on the modelled crowd showed three faults.

| Fleet | Before | After |
|---|---|---|
| 98 workers at one member and 5 at each of six, on 256 lanes. Each can handle twice an even share | Over 5% of lanes were late for 418 s of 420, and the lag reached 142 s | Late for under 25 s of 120, with a lag under 7 s |
| 125, 1, 1 and 1 workers, likewise | One worker's lanes fell 196 s behind | The same as above |
| 100 workers beside six single ones, and one of the 100 in a crash loop | The large member went from 208 lanes to 96 | It keeps over nine tenths |
| Two members with 200 sessions each, which get themselves held back on purpose | One went from 43 lanes of 128 to 50 | Neither gains |

The ceiling overloaded small members, and once most lanes were late, the rule for shared trouble kept every lane where it was. So the ceiling now
eases by steps while most members work and fall behind. It never eases past an even spread. A step is taken back after five minutes, so a fleet that
needs it is late again for a few seconds then. The end of an outage at most members looks like overload for a moment, and took one step in my test.
I left that, since the step helps with the backlog. A member that can overload most others with events can win steps too, but only until they keep up.

The last two rows had one cause: a member that was set aside got the ceiling of those that were not. It now keeps the one that it had.

Since overload now corrects itself, the ratio went from three to two, and two members of seven hold half the lanes, not two thirds, while nobody is held back.
Beside six honest workers a flooding member still holds 416 of 512. I found no rule that tells it from an honest member of that size.

A lone member could also write moves without end: a second worker that came and went made 102,400 records of 256 lanes in two minutes. A join is now
charged the lanes that it may move. Its departure moves about as many, so it needs no charge of its own.

With these changes `rogue-workers.toml` was back to 95% of lanes on time after 28.0 s at 1,000 events a second, and after 21.4 s at 2,000, in one run each.
The slow case is close to the limit for a plain reason. A dripping worker handles two events a second, and at that rate each lane gets 1.95. So it
is a worker at full stretch whose lanes wander between the lab's 1 s and the stall age. I added no rule for it, since `stall_age` is what says how late is too late.

### Beside six workers

A flooding member held 81% of the lanes beside six single workers, and needed only 26 sessions for it, since groups of up to 32 were always even. The ceiling yielded so early because it could not
then correct itself. Now it can, so it starts by giving a worker up to one lane in 8, not in 32. It does so only beside more than f other members: easing takes most members to be overloaded, which one small member beside a large one is not.

| On the modelled crowd | One in 32 | One in 8 | And skipping steps that change nothing |
|---|---|---|---|
| Lanes of 128 held by 26 or 200 sessions beside six workers | 104 | 32 | 32 |
| Seconds of 120 with over 5% late, for 98 workers and six times 5 | under 25 | 38 | 23 |
| The same for 125, 1, 1 and 1 | under 25 | 31 | 31 |
| The worst lag there | under 7 s | 9.6 s | 9.6 s |

So an honest fleet that is both lopsided and short of capacity pays with a few more seconds at its start, and an eased ceiling takes up to 15 minutes to come back, not 5.

That missed who else pays. Groups of up to 32 had been even, and a small honest group is often lopsided. On the modelled crowd, with 128 lanes for 700 s, these are the seconds with over 5% of lanes late:

| Workers at each member | Each can handle | One in 32 | One in 8 | And a small group keeps its steps (chosen) |
|---|---|---|---|---|
| 14 and six times 1 | 1.25 even shares | 0 | 92 | 47 |
| The same | 2 even shares | 0 | 87 | 29 |
| 16, 8 and five times 1 | 2 even shares | 0 | 143 | 48 |
| Either | 4 even shares | 0 | 0 | 0 |

The lateness came back each time that a step was taken back. Now it comes once. No rule can spare that too, since 14 sessions of a flooder look like these 14 workers.
Keeping groups of up to 32 even, and bounding only larger ones, would let a flooder stop at 26 sessions and hold its 81%. The price of keeping steps is that a flooder which is there during an overload
keeps what it gains, up to that 81%, until it leaves or the group passes 32 workers.

### Within 15 s

Eleven of the twelve modelled attacks are contained in 6 to 12 s, and the test now holds them to 15. In the other, the second member serves its own lanes and stalls those that it is given from the first, which takes 26.4 s.
Such a lane has twice the stall age, so that one which nobody can advance moves ever less. I kept that: by my arithmetic, without it the second wave would still end after about 21 s, and a member can start an attack of its own whenever it likes.

On real processes, `rogue-workers.toml` was contained after 11.6 s at its own 5,000 events a second. It took 17.6 s at 1,000 under the rules before these, and I think for the reason given above: a dripping worker
nearly keeps up, so its lanes reach the stall age late. Two runs on a machine with eight times more work than cores failed, with about 51 s. In the one that I read, the backlog was gone as soon as usual, and all lanes slowed later. Each is one run.

The model bears that reason out. With 30 idle workers and 30 that handle two events a second in each lane, 95% of 512 lanes stayed under these ages after:

| Events a second | 1 s, which the lab asks for | Half the stall age | The stall age |
|---|---|---|---|
| 5,000 | 11.4 s | 11.4 s | 11.0 s |
| 1,000 | 40.3 s | 13.4 s | 11.9 s |

At the low rate a dripping worker keeps 85 lanes within the group's own limits, as an honest slow one would. I changed neither the rules nor the lab: a group that needs one second must set a shorter `stall_age`.
In two runs of `everything.toml` at 4,000 events/s, rogues were down to under 5% of lanes after about 12 s, and stayed there. Both runs still failed, since the machine had eight times more work than cores and other lanes were late too.

## Who gets a late lane next

### The problem

No f members should be able to keep a lane still, and two could. The assignor gives a loose lane to the worker with the fewest, and a worker that has
just joined has none. Each new member also gets a fresh eight stall ages with a lone late lane. So two members passed one lane between idle workers for
all of a 12 minute test. Handing it over every 30 s drew no penalty. The [earlier rules](#telling-a-stalling-worker-from-a-slow-one) were tried only against attacks on many lanes.

Reading the code showed a second way, for one member alone. A group reviewed its lanes before it granted those that the block had freed, and it skipped
lanes with no owner. An owner that released its lane in every block got it back each time, and was never judged.

### The choice

A lane that is past the stall age keeps a list of the members that have had it, until it is on time again. When it is loose it goes to a member that is not on
the list, or else to the earliest. No member on the list can take it by joining. A group now grants freed lanes before it reviews.

The figures are from modelled workers that drive the real core (`pass_one_test.go` and `turns_test.go`), with seven members and a stall age of 5 s. Each is
the time until an honest member has the lane. "Never" means the whole run, of 12 minutes in the first two rows and over 4 in the rest.

| The hostile members | Before | Turns | Turns that share their patience |
|---|---|---|---|
| Pass it on when asked, at the deadline | never | 129.6 s | 59.6 s |
| Pass it on every 30 s | never | 60.4 s | 43.6 s |
| Pass it on every 39 s | never | 78 s | 49.9 s |
| Drip, and pass it on every 30 s | never | 60 s | 44.4 s |
| Pass it on while all honest workers are behind | never | 60 s | 40.9 s |
| Release it in every block | never | 40 s | 40 s |

The first 40 s cannot go, since an honest call of 30 s must keep its lane. But the next member need not have as much again, doubled. So the first 2f-1 turns
share those eight stall ages: enough turns for f hostile members, and the honest ones that they take the lane from by joining. The price falls on an honest call of over
40 s. By my arithmetic, one of 50 s now ends after about 135 s and three moves, where it took 95 s and one. Nobody is blamed for the two short turns.

In the simulator, f members time their joins in the same way. With turns taken out, all 16 runs with seven brokers failed, and with them none did.

### What failed

- **Ending the turns while most members are behind.** It seemed safe, since such lateness is nobody's fault. But an honest member's first commit
  excused the lane, and a hostile join took it back. The lane got one commit in 40 s.
- **Pinning the lane to its owner.** A group in a backlog counts as healthy for a moment when several members join at once, so lanes could be pinned away from the
  very workers that came to help. I dropped the pin for that reason, without running the case.
- **Only overruling the assignor's plan.** The assignor chose the same forbidden lanes each time, so a member that was held back regained none. Its penalty ran out
  untested, and two idle members then took 54 of 256 lanes at once. An honest member would have starved in the same way. The assignor now picks another lane.
- **Starting the turns at the stall age,** half a second before a lane is taken. Members whose workers kept leaving then lost their lanes with no blame, and their
  limits grew until under 95% of lanes were on time, 69 s into the attack.
- **Sending a loose lane to whoever was in turn.** The audit found it, on an overloaded machine: honest workers died with lanes 14 s old, counts were 5, 4, 3 and 4 for a moment,
  and one lane moved twice. A member that is not held back may now keep its lane, since that restarts no clock, and two loose lanes exchange their places where that
  keeps both in turn. A lone lane that has passed through two members can still cost one more move.
  That move cannot go: the worker with the fewest is out of turn, so either the counts stay uneven or another lane follows. The audit and the lab now allow one move for each such lane.

### When the hostile members are most of the group

A second reading found that turns never began if two hostile members worked beside one honest one. Most members had stopped, which is how an outage is recognised, so their lanes
were excused for ever. Now stopping shows an outage only if more than f members have stopped, or no other has workers. Otherwise a lane that commits under a sixteenth of its own
events is neglected. The figures are from `minority_test.go`: the hostile members start with 60 or 64 lanes of 64, and each is the last moment of 90 s at which they kept many late.

| Beside one honest member | Before | Compared with the best member's pace | Compared with the lane's own events |
|---|---|---|---|
| That keeps up | the end | 20.3 s | 20.3 s |
| That has no lane | the end | 20.8 s | 20.8 s |
| Whose lanes get no events | the end | 55.3 s | 20.3 s |

About half of the 20 s is the fading of what they had committed before they stopped. A lane that got no more events was excused too, since nothing is under a sixteenth of nothing. One with no progress now counts as neglected.

When the honest member was behind as well, the two that had lost all their lanes counted as on time, and so as most members. That makes the honest one the exception, so a member that is held back and has no lane no longer counts.
They then kept at most the six lanes that their penalty let them try.

I first meant to call the group healthy whenever at most f members are late. I dropped that without running it: two overloaded members would lose every lane to a third, be on time for having none, and take them all back.
Outages and backlogs that two, three or four members share move nothing in the tests. A member that drips through a backlog with no new events still keeps it while most are behind.

### Rejected on paper

- **The next member by number, once a lane is eight stall ages old.** It needs no state, and an earlier trial of it freed the lane in 60 to 130 s. But all of one member's
  lanes would go to a single neighbour, and age alone would put every lane of a backlog in turn.
- **A lot drawn from the block's hash.** A member chooses the block in which it lets go.
- **A penalty for leaving a late lane.** An honest deploy during a slow call does that, and a penalty does not decide who is next.

## One measure of lateness

The fourth rules replace the excuses of the sections above. Turns, the ceiling and penalties stay. The three bugs that led to this have files of their own: [ties](../bugs/groups/tied-members.md), [hostile writers](../bugs/private-topics/hostile-writer.md) and [catching up](../bugs/disks/catching-up.md).

### The choice

Each lane has a baseline: its age and its backlog when it came from another member, was last on time, or was last excused. An owner answers for how much older the lane gets from there. A lane that is catching up has no other clock, and one that is not may stay as late as it came for eight stall ages.

One test of shared trouble replaces four: the margins by lanes and by members, the count of widely behind members, and the exception for few stopped ones. Trouble is shared if more than f members are behind and at most f keep up, or if none keeps up. Every excuse now ends, at twice the age that some honest member has reached.

The logic is not shorter. It has about 300 lines, and the earlier rules' 180 stay so that their blocks execute as recorded. It adds five numbers to the state.

### The model

`stall_model_test.go` drives the real core with one to five honest members and one or two hostile ones, which change their pace, pad or quieten their lanes, and pass them on at random. It times events by its own record. I ran it with `-model-seeds 150`, and its floods with 200:

| What it checks | Seeds that fail under the third rules' judging | Now |
|---|---|---|
| The manual's delays hold, and no honest worker loses a lane or is blamed | 2 of 20 | 0 of 150 |
| A flood of up to a quarter of the lanes has nobody honest blamed, and takes nothing for eight stall ages | 2 of 10 | 0 of 200 |
| Beside honest members that are behind, hostile ones are at most twice as late | 8 of 10 | 0 of 150 |

Its first form found nothing even under the third rules, since random schemes kept giving lanes away. Each run now opens with two minutes of one trick. It is a random search and no proof.

### What failed

- **A member's mean load as the usual one.** Flooding a quarter of the lanes raised it past what any owner could do, and 9 seeds of 24 blamed honest members. It is now a member's middle lane.
- **Asking a busy lane for an eighth of the usual pace.** In a group of three, one very fast member set that pace. It now applies only while no events come.
- **Counting every shrinking backlog as keeping up.** A shared backlog with no new events shrinks and ages, and up to 288 lanes moved.
- **Counting a member that had only just been given late lanes as keeping up.** Two that were held back so ended an honest member's excuse with each lane that they were let try.
- **Penalties that run out by the clock.** Two members passed their few lanes on before any stalled, and their limits grew. A penalty now stands still while its member has a late lane.

### What remains

With 12 draws of 16 lanes flooded, 3 seeds of 200 blamed an honest member. The flood is then the usual load, and I found no rule that tells its victim from a slow member. Two overloaded honest members beside one with room look just like two hostile ones, and lose lanes to it.

[A second try at breaking these rules](../bugs/private-topics/hostile-writer.md#a-second-try-at-breaking-it) keeps those seeds as a marked test.
