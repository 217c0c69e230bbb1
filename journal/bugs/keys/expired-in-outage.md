# A certificate that expired in an outage went on appending

**How it showed.** After an outage of an hour, a batch was appended under a certificate that had expired half an hour before. The expired key can open no connection and have no request ordered, but a hostile relay could carry its batches in an open session.

**Cause.** Sessions, streams and proposals end by settled time, which gains on block time one second a second, or jumps to it after a day. That keeps a brief error of 2f+1 clocks from ending every session for good. After an outage the calendars jump in just the same way, and a restarted broker has no stopwatch that spans the gap.

**Fix.** Under the fourth rules, a batch whose session's certificate has expired by block time is `SKIPPED`. Its session stays, so the batch is appended once the session is renewed or the clocks are put right. The session still ends by settled time.

**Tests.** `TestACertificateThatExpiredInALongOutageAppendsNothingUntilItIsRenewed` and `TestClocksThatAreAheadForAWhileOnlyPutABatchOff` failed before. They replace a test that wanted the expired relay's stream closed five seconds after the outage. Blocks show an outage of an hour exactly as they show clocks that step by an hour, which must end nothing for a day, so no rule can meet that test. The open stream is of no use to a relay that cannot connect.

**Cost.** While 2f+1 clocks are past a certificate's end, its batches wait. Those brokers refuse its connections then anyway. Speed was not measured.

**Limit.** A proposal or approval that was made under such a certificate while it was valid counts until settled time passes its end.

**Three wrong clocks.** With seven members, block time is put right only when five calendars agree. Four right calendars beside three wrong ones look the same as two liars and two wrong clocks beside three right ones, and `TestTwoLiarsAndTwoWrongClocksDoNotMoveBlockTime` requires that those move nothing. So no rule can give both.

## A distant producer did not renew its session

**How it showed.** In a second, independent try at breaking the fix, a producer with 150 or 200 ms of latency loaded a new certificate during an outage. Afterwards its sends waited for over 20 s, and in one run its session ended as expired and all were refused. None was doubled or reordered.

**Cause.** A producer put off every renewal while the brokers were slow to answer about its relay, and skipped batches made it ask again and again. It also took a renewal that it had been unable to send for one that the cluster had answered.

**Fix.** A new certificate is submitted whether or not the producer is stalled, and again every five seconds until the session is renewed or is known to be closed, forgotten or lost. This is in the client, and needs no vote.

**Test.** `TestSendsThatWaitOutAnOutageAndACertificateLandOnceInOrder`. Its three distant cases failed before. The simulated network now shows a renewed certificate, as the real one does.

**Cost.** Such sends can still wait about five seconds for the renewal. An idle producer whose renewal is denied asks every five seconds. Producers of earlier releases lack this fix. Speed was not measured.

**Found by** the models that reviewed the third release.
