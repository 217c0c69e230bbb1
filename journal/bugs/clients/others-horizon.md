# One gateway's horizon made another refuse new producers

**How it showed.** A gateway stored a record that was dated a day ahead, and then reused its producer names. A gateway that had started earlier then refused the first record of most new producers with `UNKNOWN_SERVER_ERROR`.

**The cause.** Producer ids counted up from a process's start. So all those of the older gateway stayed below the other's horizon for good, and only a record's date could show that it was no forgotten producer's retry.

**The fix.** An id follows the clock, and lies beyond every horizon that its gateway knows. Another gateway's horizon thus passes it only once that has forgotten a younger producer. The rule that exempted a process's own ids is gone. Ids are a millisecond apart, and their low 20 bits are drawn once for each process, so two gateways can give out the same id only if they drew the same bits.

**An option that lost, on paper.** Going on from the horizon itself would give out the id of one of the other gateway's live producers.

**Tests.** Those of `appender/producer_ids_test.go` (deleted in eb47632d).

**A regression, and its fix.** A horizon then passed every older producer, at any gateway. After one post-dated record and a reuse of names, such a producer was refused in each stripe that it had not yet written, and librdkafka then in all. A second tester showed it on real processes. A gateway now takes a name last of all from an owner whose records are dated ahead, so its horizon stays in the past. Such owners keep at most half the names, or they would crowd out the running producers. The tests are `TestOlderProducerIsServedAfterAnotherGatewayForgetsPostdatedRecords` and `TestPostdatedRecordsKeepAtMostHalfTheNames`.

**What is left.** An older producer's first record in a stripe is still refused if it is dated no later than a forgotten one. That takes a back-dated record, or over 1,024 owners with post-dated ones. The other gateway may have stored just that record for it, and then reused the name, which leaves the same cursors. Only reading the lane back to the producer's start could tell, which has no bound. Nothing is lost or doubled, and `TestOlderProducersBackdatedRecordIsServedAfterAnotherGatewayForgetsLaterOnes` is marked for it. A gateway whose clock lags another's by more than that takes to use 2,048 names can refuse a new producer in the same way.

**Found by** a tester, a model that did not write the code, on real processes.
