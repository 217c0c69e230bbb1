# A spare worker that was paused panicked when it woke

**How it showed.** Twelve standbys were paused, given lanes, and woken just after those were taken. Eight or nine of them died of a nil dereference, in three runs of three.

**Cause.** A standby has no fetcher until its first lane. A worker applies only the latest assignment that f+1 brokers agree on, so it can miss the one with its lanes, and get the next, which has none but still warns of a stall. It then told its fetcher to ask every broker.

**Fix.** A worker with no lane heeds no warning. Every other use of the fetcher goes through a lane, or checks for one.

**Test.** `TestAStandbyThatMissedItsLanesHeedsNoWarning`.

**Cost.** None.

**Found by** a model that tested the core and wrote none of the code, on real processes, before any release had it.
