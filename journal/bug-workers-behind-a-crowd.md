# Workers waited behind producers for handshakes

**How it showed.** When a broker came back, 300 workers that shared an address with 5,000 producers waited for longer than their session timeout. Callers with many addresses could also fill the queue of handshakes, and evict every honest one.

**Cause.** A host had one rate of handshakes, spent in order of arrival. A full queue evicted from the host with the most sockets, which is the honest one when an outsider spreads its own thinly.

**Fix.** A server reads the hello first, which names the channel. Each host then has a rate for brokers' channels, one for heartbeats and one for the rest. Hosts from which a caller has been admitted are sure of half the queue.

**Tests.** `TestWorkersGetThroughACrowdOfProducersAfterAnOutage` used to time real processors, and now runs the same crowd over pipes on a made-up clock. `TestAnOutsiderWithManyAddressesCrowdsOutNoKnownHost` covers the queue.

**Cost.** One host can make a server do three times as many handshakes, and a refused one now costs the parsing of its hello. Speed was not measured.

**What is left.** A worker's connections for requests and events still wait among the producers'. An outsider with many addresses can delay a host that the server has not admitted since it started, and can keep its processors busy.
