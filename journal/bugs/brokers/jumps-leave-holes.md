# Brokers that jumped in turn could all lack the same events

**How it showed.** It was read, and not seen on real processes.

**Cause.** A broker that is still executing jumps to a checkpoint only if n-f peers are whole up to it. Their reports tell of missing chapters, and not of missing bundles, and after a jump the chapters come first.

**Fix.** A ping gives the height of its sender's newest hole, and a peer with one above what this broker has executed does not count. A broker that is stuck jumps as before.

**Test.** A new case of `TestABrokerThatConsumersNeedJumpsOnlyIfItIsStuck` failed before.

**Cost.** A slow broker executes for longer while peers refill. Peers of earlier releases tell of no hole.

**Found by** the model that worked on [lagging brokers](../../decisions/lagging-brokers.md).
