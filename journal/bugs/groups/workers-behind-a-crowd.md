# Workers waited behind producers for handshakes

**How it showed.** When a broker came back, 300 workers that shared an address with 5,000 producers waited for longer than their session timeout. Callers with many addresses could also fill the queue of handshakes, and evict every honest one.

**Cause.** A host had one rate of handshakes, spent in order of arrival. A full queue evicted from the host with the most sockets, which is the honest one when an outsider spreads its own thinly.

**Fix.** A server reads the hello first, which names the channel. Each host then has a rate for brokers' channels, one for heartbeats and one for the rest. Hosts from which a caller has been admitted are sure of half the queue.

**Tests.** `TestWorkersGetThroughACrowdOfProducersAfterAnOutage` used to time real processors, and now runs the same crowd over pipes on a made-up clock. `TestAnOutsiderWithManyAddressesCrowdsOutNoKnownHost` covers the queue.

**Cost.** One host can make a server do three times as many handshakes, and a refused one now costs the parsing of its hello. Speed was not measured.

**A second try** gave each remaining case a test, saw it fail, and fixed it.

| How it showed | Fix | Test |
|---|---|---|
| 67 of 300 workers' connections for requests waited behind producers for longer than the session timeout | A process that has a worker says so in its hello, and its requests and events get a rate of their own | `TestWorkersRequestsGetThroughACrowdOfProducers` |
| An outsider with many addresses could make a server sign on every processor | Strangers' handshakes take turns on half of them, and hold no turn while they wait for the caller | `TestAnOutsiderWithManyAddressesLeavesHalfTheProcessors` |
| One IPv6 link had addresses enough to evict a new host | A stranger's /64 is one host | `TestTheAddressesOfOneLinkCrowdOutNoNewHost` |
| A server that had just started took its peers for strangers | A server that it has dialled and checked is a known host | `TestAServerThatWasDialledIsNoStranger` |

One host can now have four rates, and a new host's first handshake has only half the processors. Speed was not measured, and the scenario `crowd-without-quorum` was not run. The Kafka gateway shares the queue, but not the turns.

**An outsider with many networks** needed only to keep the queue full. A full queue dropped from its longest line, which was a new host's two sockets beside the outsider's one for each network. It now drops from the line that has held most places for longest, and sockets that have sent no hello cannot crowd out those that have. `TestTheAddressesOfManyNetworksCrowdOutNoNewHost` and `TestHellosThatKeepEveryPlaceTakenCrowdOutNoNewHost` show that. It costs nothing more.

**What no fix can change.** An outsider can still send hellos from so many networks that they fill the queue within one honest handshake, which takes thousands a second. Until a handshake ends, nothing that the outsider cannot copy tells it from the outsider's, and a server has room for only so many. So whichever it drops may be the honest one. Once one gets through, its host is known. It is a [stated limit](../../../docs/guarantees.md#what-no-design-can-promise), and `TestHellosThatKeepEveryPlaceTakenCrowdOutNoNewHost` tests a thousand a second.

**A third try** found a way around the turns. A stranger whose hello has no key share is asked for another, and the server gave up its turn to write that request. If both hellos
had come at once, it then signed without reading, and so without a turn. It now takes a turn again after each write. `TestAStrangerThatSendsTwoHellosAtOnceWaitsItsTurn` had 20 signatures
under way where 2 are allowed. A stranger's handshake now waits for one more turn, which was not measured.

**The scenario itself** was then run in smaller copies on five cores, with each loss and each statement of silence logged. That showed two more causes.

| How it showed | Fix | Test |
|---|---|---|
| Even with 100 producers, the lanes of three workers counted as lost. They leave so early in the outage that their 10 s run out, and then stop by themselves. At full size, three workers have about the five lanes that an idle machine lost | The lab counts no lane that ends in that way. It already expected their error | `TestOnlyALeaveThatNeverHadAQuorumEndsLanesWithoutLosingThem` |
| With 500, up to three workers that had been heard all through the outage were silent for 3.3 s in its backlog. They had said that they were slow, but got the lanes of those who had left, and a new lane cuts that time short | After an outage, a connected worker that was heard until its end has up to four timeouts, for as long again or 10 s at most | `TestTheBacklogOfAnOutageEndsNoSessionThatOutlastedIt` |

A tester checked the first, which changes the lab's count. It found the old count wrong, and the new one as strict but for one gap: a lane that was seized unheard from such a worker, before it gave up, was no longer counted. That is closed: the checker now compares the time of the seizure with the end of the leave (`TestALaneThatWasSeizedBeforeItsOwnerGaveUpCountsAsLost`).

The second needs no vote. A worker that freezes just after an outage now keeps its lanes for up to four timeouts. One that is killed loses them as soon as before.

**The smaller copies did not pass.** In four runs with 300 or 500 producers and 30 workers, no session of a healthy worker ended. But two workers' leaves run out 1.9 and 3.4 s after the brokers wake. The first missed that in all four runs, and the second in one, in which 18 lanes counted as lost. In the run that was traced, the first had handed its lanes over with 0.8 s to spare. It then waited 0.9 s for the answers to its commits, and so reported that it had not. The second's last check of the history took 0.7 s. Those five cores were full even at 100 events a second, so this says little of a large machine. The full size ran out of open files on them, and was not run elsewhere.

**A leave that had succeeded** no longer reports a failure. The assignment that ends the session says how the leave went, and no commit's result can change that. The holder now checks the history as soon as that assignment comes. It waits only for results that would tell `OnCommit` or a held lane something new, and checks again after them. If its time runs out meanwhile, it gives the leave's own outcome, which is still an error if a lane was taken, or if a recovery lost events or left them in doubt. The tests in `internal/client/worker/late_results_test.go` and `TestAWorkerThatAwaitsItsLastResultLearnsThatItsEventsWereLost` show that. The cost is that `Run` can return nil before `OnCommit` has been given the last commit, if its result outlasts `LeaveTimeout`. The scenario was not run again.

**The full scenario then passed,** unchanged, in its one run at 422dcad on an idle machine of 32 cores. All 801,239 events were acknowledged and delivered, and no healthy worker lost a lane. The p99 was back under a second about 8 s after the thaw, where the scenario's comment hopes for 5.

**Found by** the models that reviewed the third release.
