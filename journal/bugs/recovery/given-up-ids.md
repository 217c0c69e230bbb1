# A read took one topic for another after a recovery

**How it showed.** A client knew topics a and b, and was paused. A recovery gave up both, and they were made again in the other order. On waking, `Read` of a yielded b's events, verified and with no error.

**Cause.** A call took the topic's id from the configuration at hand, and then asked by id. A request that only reads is signed again for the new history, and the new fetcher had seen nothing that it could lose.

**Fix.** A look-up by name first follows any recovery that the client has heard of. A read of several steps runs in `blocking.InOneHistory`, which starts it again if a recovery comes between them. That covers outlines, offsets by time, group descriptions, proofs, ledger searches and the look before a join. What outlasts such a read carries a `client.Basis`, so a reader, a ledger scan or a worker that names its topic stops with `ErrHistoryLost` if the version or height that it began from is given up. The console drops what it had of a group at a recovery.

**Test.** `TestAClientThatMissedARecoveryTakesNoTopicForAnother`.

**Cost.** `OpenReader`, and a worker or holder that names its topic, make one more ordered request. So does a new client's first look-up, in a cluster that has had a recovery.

**Found by** a tester, a model that did not write the code, on real processes.
