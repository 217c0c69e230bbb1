# Telling a stalling worker from a slow one

## The problem

Two hostile members must not keep more than 5% of lanes late for over 30 s. Yet an honest call that takes 30 s must not
be punished. For one lane the two look the same for those 30 s, so no single age limit can do both.

## The choice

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

## What failed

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

## Rejected on paper

- **Act only while most lanes are on time.** With 1,000 idle workers the hostile members held 88% of lanes, so that
  test would protect them. The group also counts as healthy if most members are on time.
- **Bar a member for a time, then trust it again.** It would take its full share and stall it again. One lane for each
  wait keeps the lanes at risk to a few.
- **Spare any owner that commits more than most.** One hot lane would let it stall all its others. The late lane itself
  must be moving too.

## While everyone is behind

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

## While a part of everyone's lanes is behind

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

The real run was not repeated for this entry. Lanes that got next to nothing in it would still move, and the uneven delivery itself is unchanged.

## Catching up just in time

An owner that catches up just before each stall age keeps its lanes. I weighed counting how often a lane is late. The owner would then
catch up just before half the stall age, and honest handlers with 3 s calls would be moved, which is no different from halving the
setting. So the docs state the delay that it can cause, and a test shows both sides: 0.5 s inside the stall age it keeps its lanes,
and 1.2 s past it they are taken.

## The lag that operators see

Lag went by steady time, so that no clock could move it. But steady time skips outages, and a wait of 108 s showed as 62. It now goes by block time, the calendar of the events' own dates, and is never
less than the age. Stalls and the `late` problem still go by the age, or every lane would be stalled when a quorum returns. The price is that lag reads high while 2f+1 clocks are ahead.

A group made on events of nine minutes showed 9.5 s. Execution cannot read an event's date, but retention remembers every lane's end at up to 48 checkpoints, so a new group takes its first marks from those.
