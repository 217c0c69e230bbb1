# A Kafka reader hung at an event from before its member could read

An independent tester of clients (a model) found this on real processes.

**How it showed.** kcat waited in silence, where `consume` named the event and went on.

**The cause.** A reader's stream waited at such an event, as a group's must.

**The fix.** It gives a record with the error, as `Read` does. The gateway stops a consumer before it, and anyone who [may be one](strays.md).

**Test.** `TestAConsumerIsNotLedPastAnEventThatOthersCanOpen` now has such a reader, and failed before. The script passes.

**Cost.** A program that uses `OpenReader` must check `Record.Err` for `ErrForOthers`. No attempt failed.
