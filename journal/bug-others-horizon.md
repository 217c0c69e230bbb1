# One gateway's horizon made another refuse new producers

**How it showed.** A gateway stored a record that was dated a day ahead, and then reused its producer names. A gateway that had started earlier then refused the first record of most new producers with `UNKNOWN_SERVER_ERROR`.

**The cause.** Producer ids counted up from a process's start. So all those of the older gateway stayed below the other's horizon for good, and only a record's date could show that it was no forgotten producer's retry.

**The fix.** An id follows the clock, and lies beyond every horizon that its gateway knows. Another gateway's horizon thus passes it only once that has forgotten a younger producer. The rule that exempted a process's own ids is gone. Ids are a millisecond apart, and their low 20 bits are drawn once for each process, so two gateways can give out the same id only if they drew the same bits.

**An option that lost, on paper.** Going on from the horizon itself would give out the id of one of the other gateway's live producers.

**Tests.** Those of `appender/producer_ids_test.go`.

**Cost, which is open.** A horizon now passes every older producer, at any gateway. So after a post-dated record and a reuse of names, such a producer is refused in a stripe that it has not yet written, and librdkafka then in all. Before, that hit only the producers of the older gateway, but new ones too. A second tester showed it on real processes, and `TestOlderProducerIsServedAfterAnotherGatewayForgetsPostdatedRecords` is marked for it. Nothing is lost or doubled. A gateway whose clock lags another's by more than that takes to use 2,048 names can still refuse a new producer.

**Found by** a tester, a model that did not write the code, on real processes.
