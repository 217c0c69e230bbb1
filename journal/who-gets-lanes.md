# Who gets lanes when members misbehave

This replaces the strikes of [stalling-workers.md](stalling-workers.md). How a stalled lane is recognised is mostly as described there.

## The problem

Three faults had one root: nothing bounded a member's lanes, and a penalty worked by refusing it lanes, whoever got them instead.
On the modelled crowd, which drives the real group core:

- One member with 600 sessions held all 512 lanes after the others' next deploy.
- Six members with one crash-looping worker each earned strikes. After a deploy the seventh held 244 of 256 lanes.
- An owner that committed 60% of an ordinary lane counted as flooded, and kept it 72 s behind after three minutes.

## The choice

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

## What else was tried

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

## What remains

Sessions and real workers look alike, so a small fleet cannot be both protected from a flood and spared from overload. The ceiling
chooses the second below about 22 honest workers. Two hostile members can hold two thirds of the lanes while they keep them on time.

## A second look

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

## Beside six workers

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

## Within 15 s

Eleven of the twelve modelled attacks are contained in 6 to 12 s, and the test now holds them to 15. In the other, the second member serves its own lanes and stalls those that it is given from the first, which takes 26.4 s.
Such a lane has twice the stall age, so that one which nobody can advance moves ever less. I kept that: by my arithmetic, without it the second wave would still end after about 21 s, and a member can start an attack of its own whenever it likes.

On real processes, `rogue-workers.toml` was contained after 11.6 s at its own 5,000 events a second. It took 17.6 s at 1,000 under the rules before these, and I think for the reason given above: a dripping worker
nearly keeps up, so its lanes reach the stall age late. Two runs on a machine with eight times more work than cores failed, with about 51 s. In the one that I read, the backlog was gone as soon as usual, and all lanes slowed later. Each is one run.
