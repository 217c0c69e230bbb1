# With stores, starved workers can lose lanes after an outage

This is partly fixed, as the last section tells.

**How it showed.** With stores, tight retention, and brokers that were killed, wiped and frozen, a healthy worker once got none of a lane's backlog for 7 s and lost 6 lanes. With stores and clients short of processors, outages cost 37 to 239 lanes, and none without stores.

**What I ran.** The lab played the clearing scenario on four cores of a crowded machine, with two stores and one relay for each member, and 2 to 8 MiB of retention. Every run had the fix for paused clients, and the change that keeps pulls from feeding a backlog.

| Load and faults | Lanes lost by healthy workers, in each run |
|---|---|
| 7 workers, 64 lanes and 1,000 events/s. Wipes, freezes and kills, and two outages of 5 s | 0 |
| 70 workers in one process, 512 lanes and 3,000 events/s, with the same faults | 131, 5, 0, 0 |
| The same without stores | 0 |
| 7 workers that come and go, and 600 events/s. Two members' brokers or stores are killed, wiped or frozen every 5 s | 0, 0 |

So the first symptom did not come back, and no lane stalled in place for over 510 ms in the last row. The second did. No run broke a promise about events.

**What is known.** In the run that lost 131 lanes, 13 sessions ended by silence, in the seconds after each outage. The one process of all 105 clients had about half a core, and its loops were busy up to 84% of the time. So its heartbeats were probably late by more than a session's timeout, which brokers cannot tell from a pause. Stores add 14 processes that compete for the same cores, which may be all that they have to do with it. I did not trace the run that lost 5.

**Attempts that failed.** I could not reproduce it in the simulator. Up to 70 workers shared one slow core through an outage of 5 s, at six speeds from ample to overloaded, and none lost a lane. I changed nothing for it.

## A second try

I played the row with 70 workers again, after the rules against stalling had been redesigned. It had two outages of 5 s and no wipes, on three or four cores of a crowded machine. All its processes were starved, and the median event took 3 to 18 s where I noted it. Nine runs lost 2, 0, 7, 0, 0, 21, 178, 0 and 0 lanes. All but the first of those losses came with sessions that ended by silence.

**Cause.** I traced the run that lost 21, in which one worker lost three sessions. Its heartbeats were up to 2.6 s late, as were other workers' that kept theirs.

| Session | Why it had only one timeout, and not four | Fix |
|---|---|---|
| First | It had yet to say that it was slow, and its heartbeat was late. The timer may have waited behind frames | A heartbeat that is overdue goes out before the next frame is taken in |
| Second | It had said so, but was then granted a lane, which cuts the timeout short until the worker is next heard | A slow worker answers each new assignment with a heartbeat |
| Third | A new session began as not slow | The session after one that ended by silence begins as slow |

**Tests.** In that order, they are `TestAWorkerWhoseTimersWaitBehindItsEventsKeepsItsSession`, `TestASlowWorkerThatHasTakenANewLaneKeepsItsLongerTimeout` and `TestAWorkerThatWasTooSlowForOneSessionBeginsTheNextAsSlow`. Four more runs then lost 0, 0, 0 and 2 lanes, and no session. That is too few runs to show more than a trend.

**Cost.** A slow worker sends one more heartbeat for each assignment. A worker that freezes within about 7 s of rejoining after silence keeps its lanes for up to four timeouts. This needs no vote. Speed was not measured.

**What is left.** The two runs that lost 2 lanes lost no session, and I did not trace them. A starved worker falls behind others that keep up, and the group cannot tell it from one that stalls, so its lanes move. It is a [stated limit](../../../docs/guarantees.md#what-no-design-can-promise), whose bound `TestAWorkerThatIsShortOfProcessorsCostsNoEventAndNoOtherWorkerALane` tests. A worker that gets no processor at all for a timeout is a paused one, and must lose its lanes. In the simulator, six more mixes of stores and starved cores lost no lane.

**Late timers.** Part of that was the worker's own doing: what it had finished waited for the commit timer, which was late too. It now commits as a call ends, once that timer is a whole interval late. With every timer 2.4 s late it lost four lanes before and none now, as `TestAWorkerWhoseTimersAreLateCommitsWhatItHasFinished` shows. The marked test still fails, and must. There each call takes 4 s, so events wait 8 s in half of the group's lanes before they are even handled, and the manual promises to take such lanes from a hostile owner after 5 s.

**Found by** the models that reviewed the third release.
