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

**What no fix can change.** An outsider can still send hellos from so many networks that they fill the queue within one honest handshake, which takes thousands a second. Until a handshake ends, nothing that the outsider cannot copy tells it from the outsider's, and a server has room for only so many. So whichever it drops may be the honest one. Once one gets through, its host is known. `TestHellosThatTakeEveryPlaceWithinAHandshakeCrowdOutNoNewHost` is marked as a known bug.

**A third try** found a way around the turns. A stranger whose hello has no key share is asked for another, and the server gave up its turn to write that request. If both hellos
had come at once, it then signed without reading, and so without a turn. It now takes a turn again after each write. `TestAStrangerThatSendsTwoHellosAtOnceWaitsItsTurn` had 20 signatures
under way where 2 are allowed. A stranger's handshake now waits for one more turn, which was not measured.

**Found by** the models that reviewed the third release.
