# `group moves --offset` never gave a row

**Cause.** Brokers keep the records whose range covers the offset, and a move's range is empty.

**Fix.** The client asks for the moves without it, and keeps those at that offset. So it works with earlier brokers too.

**Test.** `end-of-day.txtar` fails without the fix.

**Cost.** The lane's other moves are fetched too.

**Found by** an independent tester of reads (a model), on real processes.
