# Two of a connection's goroutines raced for its library's name

`FuzzListener` found it under the race detector.

**The cause.** The goroutine that reads requests wrote the name at each `ApiVersions`, while the one that answers read it to spot KafkaJS.

**The fix.** Whether a name was given is now an atomic flag. The same fuzzer's seeds check it.
