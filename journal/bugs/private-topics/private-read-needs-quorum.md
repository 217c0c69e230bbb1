# A read of a private topic hung without a quorum

**How it showed.** After any proposal, a reader with f+1 brokers up got a private topic's events and printed none.

**Cause.** An event names a version of the configuration. The client learnt that version's readers and beacon only by an ordered request.

**Fix.** If the ordered answer takes over a second, the client asks f+1 brokers by a query. A version's readers never change within one history, so that answer is as good, unless it is from before a recovery that the client knows of. The query names the event, and a broker answers only once it has executed it. So a made-up version is refuted too, though only for that event.

A client that has heard of a recovery may hold a configuration that was given up, so it calls no event unreadable by that alone. The first fix left it waiting for an ordered read there. Now the same query stands in for that read too, and the event is judged by its answer alone.

**Tests.** `TestAPrivateTopicIsReadWithoutAQuorum`, and `TestAPrivateTopicIsReadWithoutAQuorumAfterARecovery`, in which one client knew a lost version of the same number.

**Cost.** Without a quorum, a reader waits a second for each version that it does not know, and for each event with a made-up one. Brokers of earlier builds do not know the query.

**Found by** a tester, a model that did not write the code, on real processes.
