# Who gets a late lane next

## The problem

No f members should be able to keep a lane still, and two could. The assignor gives a loose lane to the worker with the fewest, and a worker that has
just joined has none. Each new member also gets a fresh eight stall ages with a lone late lane. So two members passed one lane between idle workers for
all of a 12 minute test. Handing it over every 30 s drew no penalty. The [earlier rules](stalling-workers.md) were tried only against attacks on many lanes.

Reading the code showed a second way, for one member alone. A group reviewed its lanes before it granted those that the block had freed, and it skipped
lanes with no owner. An owner that released its lane in every block got it back each time, and was never judged.

## The choice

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

## What failed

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

## When the hostile members are most of the group

A reader found that turns never began if two hostile members worked beside one honest one. Most members had stopped, which is how an outage is recognised, so their lanes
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

## Rejected on paper

- **The next member by number, once a lane is eight stall ages old.** It needs no state, and an earlier trial of it freed the lane in 60 to 130 s. But all of one member's
  lanes would go to a single neighbour, and age alone would put every lane of a backlog in turn.
- **A lot drawn from the block's hash.** A member chooses the block in which it lets go.
- **A penalty for leaving a late lane.** An honest deploy during a slow call does that, and a penalty does not decide who is next.
