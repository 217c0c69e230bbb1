# Two tests of handshakes crashed the race detector now and then

**How it showed.** In one run of CI, the transport's tests ended with "ThreadSanitizer: CHECK failed". Repeated alone, two of them crashed in 12 of 94 runs.

**Cause.** Under a made-up clock, Go runs a timer that is already due on the goroutine that sets it, and all such timers share one state of the race detector. That looks like [an open bug of Go's](https://github.com/golang/go/issues/78156). A server set a timer for each handshake's delay, which is mostly zero, and these tests make hundreds at once. Real servers were not affected.

**Fix.** A handshake with no delay sets no timer. None of 93 runs then crashed.

**Test.** `TestAStrangerThatSendsTwoHellosAtOnceWaitsItsTurn` and `TestAnOutsiderWithManyAddressesLeavesHalfTheProcessors`, repeated with `-race`. They are unchanged.

**Cost.** None. No attempt failed.

**Found by** CI, run by a model.

## Again, in the gateway's tests

One run of those crashed so, once they kept made-up time. Which timer did it is not known. Setting no timer that is due already was tried, but Kafka clients have timers too. So under the race detector, each test in made-up time now runs on one processor, in a process of its own.
