# A read from a time skipped events after clocks were set back

An independent tester who checked a record of clients' requests (a model) found it.

**How it showed.** All clocks were 20 s fast when `consume --since` began. Once they were put right, the running read silently passed 52 of 97 acknowledged events, though a second read from the same time gave them all.

**The cause.** Brokers allow for steps of block time when they turn a time into offsets. The reader had a second rule, for times that are still to come: in a lane with no event yet, it dropped those dated before its time. That rule knew nothing of steps.

**The fix.** The second rule is gone. If no lane has an event from that time, the read waits for the time, and asks the brokers for offsets again. It waits out an outage meanwhile, as it did before.

**Tests.** Both cases of `TestAReadFromATimeSkipsNothingWhenClocksAreSetBack` fail without the fix. `TestAReadFromATimeToComeOutlastsAnOutageAtThatTime` guards what was kept. The tester's case passes.

**Cost.** A read from a time after the last event takes three more requests to start. If its time is still to come, lanes that were given offsets wait for it too. No attempt failed.
