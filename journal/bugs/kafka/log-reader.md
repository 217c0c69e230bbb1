# A log's reader could hang or kill a server

**How it showed.** A reader that stopped hung a broker while `/ready` said 200, and one that ended killed it with SIGPIPE.

**Cause.** Loops wrote to standard error themselves.

**Fix.** Every log of the command, and its last error, goes through a queue of 4,096 lines. When that is full, lines are dropped, and the log later says how many. Servers catch SIGPIPE.

**Tests.** `log-reader-stuck.txtar`, `log-reader-gone.txtar` and `TestALogThatNobodyReadsDropsLinesAndSaysHowMany`.

**Cost.** A kill loses the lines that are still queued. An exit waits up to 5 s for a stuck reader. No attempt failed.

**A second try** read each use of standard error by brokers, stores, relays and the gateway, and found none that bypasses the queue.

**Found by** the models that reviewed the third release.
