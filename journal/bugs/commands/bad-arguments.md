# Bad arguments ended or hung the calling program

**How it showed.** A producer's or topic's name that was not UTF-8 panicked on the client's own goroutine. A second `Close` of a producer ignored its context. `CommitPast` could spin on a gap with no end. A holder and its streams were not told that their client had closed.

**Causes and fixes.**

- The encoder panics on such text, and only some calls checked for it. Every request and query is now checked where it enters the client, and is refused with `ErrInvalid`. So are nil functions for `OpenReader` and for updates of the configuration.
- A second `Close` waited on a `sync.Once`. It now waits within its own context.
- `CommitPast` counted up to the offset that it was given. It now stops at what the stream has opened.
- Closing a client now stops its holders, readers and producers with `ErrClosed`, so their callbacks run.

A zero `Pending` was said to panic. I could not reproduce that: its methods give an error.

**Tests.** `TestEveryCallRefusesBadArguments`, `TestAProducerNameThatIsNotUTF8IsRefused`, `TestATopicNameThatIsNotUTF8FailsARead`, `TestASecondCloseOfAProducerEndsWithItsOwnContext`, `TestAnOpenEndedGapDoesNotHangTheClient` and `TestAHolderAndAStreamAreToldThatTheirClientClosed`.

**Cost.** Each request is marshalled once more, which was not measured.

A second reading of the fix found no fault in it, and its first tests are as strict as they were. It tried no new case.

**Found by** the models that reviewed the third release.
