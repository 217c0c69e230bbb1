# Some of 20,000 producers were refused

This is open. It is part of row B7 of the list of known faults, and the model that made [the run at full size](../../decisions/producers-off-voters.md) saw it once.

**How it showed.** On crowded machines, some producers were refused when the cluster did not answer in time. A refusal loses nothing.

**The cause.** It showed again with `crowd-without-quorum.toml`, whose 5,000 producers open within 5 s, on nine cores that another run was also using. Each refusal came 30 s after its producer began, so it was `OpenProducer` giving up at its default timeout, and no send. Their errors name dials and handshakes that ran out of time. A link tries again within 250 ms of that, so the work of each late handshake is lost and done again. On 32 idle cores no producer was refused.

**An attempt that failed.** In simulated time, 2,000 producers each sent once a second for 40 s, through four relays of one slow core each. No send was refused or left waiting. Its handshakes cost nothing.

**Test.** `TestACrowdThatOpensAtOnceOnSlowBrokersIsAdmittedInTheEnd` is marked. It charges brokers 15 s of handshakes in all, and not one of 300 producers has opened after a minute. That is harsher than a real server, which skips a caller that it has itself timed out.

**Not built.** Links could wait longer after a handshake has timed out. They would have to wait some 20 s, which every client would then also do after a broker had been frozen.

**Found by** the model that made the run at full size.
