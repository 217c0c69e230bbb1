# A certificate that expires in an outage keeps its sessions

This is open. `TestACertificateThatExpiredInALongOutageSoonLosesItsStream` shows it.

**Cause.** Sessions, streams and proposals end by settled time, which gains on block time one second a second, or jumps to it after a day. That keeps a brief error of 2f+1 clocks from ending every session for good. After an outage the calendars jump in just the same way, and a restarted broker has no stopwatch that spans the gap.

**What it allows.** The expired key can open no connection and have no request ordered. A hostile relay can still carry its batches in an open session.

**A possible fix, not tried.** A batch whose certificate has expired by block time could be put off, without ending its session. That needs a new result, which producers would retry.

**Three wrong clocks.** With seven members, block time is put right only when five calendars agree. Four right calendars beside three wrong ones look the same as two liars and two wrong clocks beside three right ones, and `TestTwoLiarsAndTwoWrongClocksDoNotMoveBlockTime` requires that those move nothing. So no rule can give both.
