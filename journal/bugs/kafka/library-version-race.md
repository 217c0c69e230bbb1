# A race on the version of a client's library

**How it showed.** The race detector failed four seeds of `FuzzListener` in CI.

**The cause.** A connection's reading goroutine notes the name and version of the client's library. Each request carried a copy of the name, but `isLibrdkafka` read the version from the connection. That was safe while only produce requests asked, since they begin on the reading goroutine. Joins and `FindCoordinator` then came to ask too, on the answering one.

**The fix.** Each request carries a copy of both.
