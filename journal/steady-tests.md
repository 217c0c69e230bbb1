# Tests that pass on a busy machine

A test that fails one run in ten teaches people to run it again. So I ran the whole of CI on a 32-core machine whose load average was 100 to 180, and `go test ./...` on two of its cores, and looked for the cause of each failure.

| Failure | Cause | Change |
|---|---|---|
| `address already in use` at a cluster's start | Two tests picked the same free ports before either had bound them | A claim listens on the port below its block of 99 for as long as it needs them. The lab already did so for itself |
| Six clusters not ready within a minute, under the race detector | One package started up to 32 at once, beside every other package | CI runs four tests of a package at a time. A longer limit would have left the later waits just as starved |
| A fault aimed at the leader struck nothing, in 2 of the small scenarios at a load average over 250 | Seven handshakes outlasted the 400 ms in which the lab asked who leads | It connects and asks 2 s earlier too |
| A lane's epoch began one past what kcat had printed | kcat drops a message that it polls as SIGTERM arrives, and then commits it | The test stops kcat only while no event is on its way |
| Events never reached a KafkaJS consumer after the gateway's crash: once in CI, then in 1 of 40 runs with its log on | KafkaJS treats a failed search for the coordinator as fatal, and the gateway was down at that instant | The test's client starts a new consumer on that error alone, as the docs now tell users to, and exits on any other |
| The set-up page's commands hung, once, on an earlier commit | Not reproduced. The guess was a broker that ignored SIGTERM. But the page also waits for `status` to show a replaced broker to a client with the old cluster file, and that commit had a race there which was mended three minutes later | None |

Passing open listeners to the servers would close the gap between choosing and binding too. It does not help a broker that is a process of its own and is restarted, which is most of them.

The small versions of all the scenarios (`-scenarios`) stay out of CI. Their one run here took 3 minutes and had the two failures above, which is too little to call some thirty more real-time runs reliable.

## The kept data folders

A fixture goes stale in three ways. Certificates expire, so the test renews them with the CA keys that it holds. Retention would trim the events, so it is a century. And brokers' addresses are signed into the cluster file, so they are names under `.invalid`, which the test's dialers lead to that run's ports. Running it on the simulated host would have avoided all three, but that has other signatures, and no real files.

With the standard library's clock shifted by a build overlay, the test passed 20 years after the fixture was written and 3 years before. I had first made it skip on an earlier clock, wrongly sure that the brokers would order nothing.
