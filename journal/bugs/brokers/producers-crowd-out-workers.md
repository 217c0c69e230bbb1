# After a restart, producers' dials kept workers out

**How it showed.** [The first fix](restart-wasted-every-handshake.md) held on one machine. On 268, half of the 880 workers still lost their sessions after every server was killed, and went on losing them until the run ended. Voters used 2.5 cores with almost no load.

**The cause.** A build that counted every dial and answer showed it. All 5,000 producers dial every voter when their results are late. One that had been connected before tried again within 250 ms of being told that the server was busy. A voter so turned away 43,000 callers in ten seconds, and in one run let in only 300. Workers waited over 3 s for a turn, though they rank first. So each turn must have been held for a long time. The likely reason is that its holder takes the queue's lock, behind thousands of arrivals, but that was not measured. A ration kept results late, and so kept the producers dialling.

**The fix.** A process that is no server and has no worker stays away for up to 4 s once it is told that a server is busy. Known hosts' servers and workers have eight turns of their own.

| One voter, in the 15 s after its return | Told that it is busy | Workers' dials among those |
|---|---|---|
| Before, two runs | 52,000 and 46,000 | 1,192 and 2,930 |
| No turns for anyone | 218 | 0 |
| Producers stay away, and known workers need no turn | 5,600 | 0 |

With no turns, all 6,800 callers were in within a few seconds. Turns are still needed against strangers, and against storms on small machines. With none for known workers, or with more than eight, a very slow server wasted handshakes, and `TestWorkersThatAllDialAgainAtOnceWasteNoHandshake` failed. The form with eight then played `worst.toml`, where one session ended after the kill and not 400.

**Tests.** `TestProducersThatDialAgainStayAwayFromABusyServer` and `TestAKnownHostsWorkerWaitsForNoProducersTurn` fail without it. The counting build is in the history, as "Count dials, answers and accusations".

**Found by** a run at full size.
