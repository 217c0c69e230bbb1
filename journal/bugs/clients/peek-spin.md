# A stream's caller spun while a commit owed events

**How it showed.** In made-up time, `Stream.Peek` started 686,000 goroutines in 10 s, and the clock stood still.

**Cause.** A Peek that finds nothing causes a fill, and every fill called the caller, which peeked again. Ordinarily the second Peek causes none. But while a commit waits for events that were dropped, each fill forgets that the caller has asked.

**Fix.** A stream calls its caller only when it has taken or opened events, or its start has moved.

**Test.** `TestAStreamThatWaitsForOwedEventsDoesNotCallItsCaller`.
