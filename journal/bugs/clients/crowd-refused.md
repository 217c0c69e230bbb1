# Some of 20,000 producers were refused

This is open. It is part of row B7 of the list of known faults, and the model that made [the run at full size](../../decisions/producers-off-voters.md) saw it once.

**How it showed.** On crowded machines, some producers were refused when the cluster did not answer in time. A refusal loses nothing.

**The cause** is not traced. One guess is that `OpenProducer` gave up after its default timeout, while the voters were busy with handshakes.

**An attempt that failed.** In simulated time, 2,000 producers each sent once a second for 40 s, through four relays of one slow core each. No send was refused or left waiting. So the bug has no marked test yet, and is not refuted either.
