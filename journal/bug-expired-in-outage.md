# A certificate that expired in an outage went on appending

**How it showed.** After an outage of an hour, a batch was appended under a certificate that had expired half an hour before. The expired key can open no connection and have no request ordered, but a hostile relay could carry its batches in an open session.

**Cause.** Sessions, streams and proposals end by settled time, which gains on block time one second a second, or jumps to it after a day. That keeps a brief error of 2f+1 clocks from ending every session for good. After an outage the calendars jump in just the same way, and a restarted broker has no stopwatch that spans the gap.

**Fix.** Under the fourth rules, a batch whose session's certificate has expired by block time is `SKIPPED`. Its session stays, so the batch is appended once the session is renewed or the clocks are put right. The session still ends by settled time.

**Tests.** `TestACertificateThatExpiredInALongOutageAppendsNothingUntilItIsRenewed` and `TestClocksThatAreAheadForAWhileOnlyPutABatchOff` failed before. They replace a test that wanted the expired relay's stream closed five seconds after the outage. Blocks show an outage of an hour exactly as they show clocks that step by an hour, which must end nothing for a day, so no rule can meet that test. The open stream is of no use to a relay that cannot connect.

**Cost.** While 2f+1 clocks are past a certificate's end, its batches wait. Those brokers refuse its connections then anyway. Speed was not measured.

**Limit.** A proposal or approval that was made under such a certificate while it was valid counts until settled time passes its end.

**Three wrong clocks.** With seven members, block time is put right only when five calendars agree. Four right calendars beside three wrong ones look the same as two liars and two wrong clocks beside three right ones, and `TestTwoLiarsAndTwoWrongClocksDoNotMoveBlockTime` requires that those move nothing. So no rule can give both.
