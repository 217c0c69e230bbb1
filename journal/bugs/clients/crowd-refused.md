# Some of 20,000 producers were refused

**How it showed.** On crowded machines, some producers were refused when the cluster did not answer in time. A refusal loses nothing.

**The cause.** Each refusal came 30 s after its producer began, so it was `OpenProducer` giving up at its default timeout, and no send. Their errors named dials and handshakes that ran out of time. A link tried again within 250 ms of that, so the work of each late handshake was lost and done again. On 32 idle cores no producer was refused.

**An attempt that failed.** In simulated time, 2,000 producers each sent once a second for 40 s, through four relays of one slow core each. No send was refused or left waiting. Its handshakes cost nothing.

**Rejected on paper.** Links could wait longer after a handshake has timed out. They would have to wait some 20 s, which every client would then also do after a broker had been frozen.

**Fix.** [A crowd waits its turn](../../decisions/crowds.md). A server says that it is busy before it spends anything, only that makes a link stay away, and the wait does not count against the default timeout. A crowd that takes over two and a half minutes is still refused.

**Tests.** `TestACrowdThatOpensAtOnceOnSlowBrokersIsAdmittedInTheEnd` was marked. Its simulated servers spent a handshake even on a caller that had given up, and now do as real ones do. So `TestACrowdWaitsItsTurnAndNoHandshakeIsWasted` plays the same crowd over real TLS. `TestAProducersTimeBeginsOnceItsTurnHasCome` holds the timeout.

**Found by** the model that made the run at full size.
