# A lane moved for load just as its events came

It moved lanes in good order, and lost no event.

**How it showed.** In seed 9 of `TestAPowerLossOnSlowLinksCostsNoLane`, two healthy workers each lost a lane for load, in one review, as the backlog ended.

**A wrong guess.** I first took it for shedding, since workers whose sources' links are full do say now and then that they are starved. A trace showed that none of that moved a lane. The judge of stalls asks for lanes with the same cause.

**Cause.** The judge [asks for a lane that has long waited behind its worker's others](hung-call-in-backlog.md#two-more-ways-and-their-fixes). It took half a stall age on the lane's clock for proof of that, since a queued lane's clock needs four stall ages to get so far from nothing. But a clock also starts there, and it runs at the full pace while only one source holds the lane up. This is one of the two lanes, and the other went the same way.

| Second | Age | Clock | What happened |
|---|---|---|---|
| 30.6 | 2.5 s | 2.5 s | All that came is committed. One broker owes the next event, and too few others are short, so it counts as offered |
| 31.1 | 3.1 s | 3.1 s | Events come again, and by 31.6 the worker has handled twelve |
| 31.6 | 3.6 s | 2.5 s | Commits show that the worker gains, and not yet that this lane does. So it is queued, and is asked for |

So the lane had been queued for one review, and in that review its clock ran back, as it does just after an outage.

**Fix.** A lane is not asked for while its clock runs back. Otherwise it must have stood for four stall ages, or have a whole stall age on its clock, which leaves a queued lane's owner 4 s to hand it over before it stalls. No clock runs differently, so the bounds on hostile workers are as they were. Seed 9 is the same run up to that review.

**Cost.** A slow worker's lane that advances but does not gain is handed over up to four stall ages later than before.

**What remains.** A wait for a single source [still runs the clock](trickling-sources.md), and costs the lane if it lasts a stall age. The losses of `worst.toml` at full size were for stalls, deadlines and ended sessions, so this does not explain them.

**Test.** `TestALaneIsAskedBackForLoadOnlyAfterALongWaitBehindItsWorkersOthers`. Without the fix, each of its three cases is asked for at the first review.
