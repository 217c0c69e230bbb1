# With stores, starved workers can lose lanes after an outage

This is still open, and has no test.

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

**Next.** Heartbeats share the client's loop with frames. A loop of their own is the first thing to try.
