# On a slow cluster, a consumer that retried its commit never got to fetch

**How it showed.** On a crowded machine and under the race detector, `TestKafkaGoThatRetriesItsCommitsSettlesEachPaymentOnceThroughRestarts` gave up waiting for a commit. That run logged nothing more. A copy of the test with kafka-go's log failed likewise with 1.1 s added to each round trip to a broker, and when six ran on one core.

**Cause.** A restarted gateway refuses a commit of an event that it has not sent, and [sends the client back](../../decisions/kafka-callers.md) to fetch it. If the program insisted, it did so again 10 s later. But before kafka-go fetches, it must join twice, dial, and ask for the lane's offsets, and many of those requests wait for the cluster. When they took over 10 s, it was sent back before each first fetch, for ever.

**Wrong guesses.** Shorter leases, moves by load and the fetcher's credit were new. In the stuck runs, hardly any fetch reached the restarted gateway at all.

**Fix.** The 10 s start when the client has the lane again. They double, up to 80 s, each time that it is sent back to the same offset. Which commits are accepted is unchanged. The two parts were timed only together, in one run for each row.

| Condition | From the restart to the commit, before | After |
|---|---|---|
| 0.8 s more for a round trip | 21 s | 19 s |
| 1.1 s more | None in the test's 90 s | 24 s |
| 1.5 s more | None | 30 s |
| 2 s more | None | 64 s |
| Seven copies on one core, under the race detector | None in all seven | 49 to 61 s in four, and none in three |

**An option that lost, on paper.** Waiting for the client's first fetch needs no time limit. But a client that missed the assignment may never make a fetch that counts.

**Test.** `TestSlowClientThatInsistsOnACommitGetsToFetch` has a case for each part. The first test is unchanged.

**Cost.** A client that misses being sent back several times running waits longer for the next.

**Two more causes.** With seven copies on a core, kafka-go's log showed that it still never fetched.

- It hangs up to join again, and took longer than the heartbeat and one second that the gateway allows after a hang-up. It came back under a new member id, which starts the pause anew. A client that has been told to change its lanes now has 5 s. One that is killed just then keeps its lanes 4 s longer.
- Its first fetch came about 11 s after the grant, so each restart cost two rounds of joins. The pause is now at least twice what the joins took.

A restart there took 64 s or more with the first change, and 22 to 41 s with both. `TestAClientThatHangsUpToJoinAgainHasLongerThanOneThatIsKilled` and a third case of the other test cover them.

**A limit of the first test.** It gives its three restarts 90 s of real time in all, which is still too little under the race detector on a seventh of a core.

**Found by** a run of the whole suite.
