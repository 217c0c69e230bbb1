# A restarted voter called workers silent while they were still in line

**How it showed.** In `faults/crowd-restart.toml`, healthy workers lost 148 lanes for silence, 4 to 6 s after the brokers were back. That was with [the handshakes mended](../brokers/restart-wasted-every-handshake.md).

**The cause.** A restarted voter gave each session one timeout from its first block. Thousands of clients can need longer than that to dial again.

**The fix.** A session from before the start is not judged while the voter has heard another of those for the first time within half a timeout. That ends after four timeouts, which a hostile worker could have anyway by saying that it is slow. If the living are prompt, a dead worker's lanes move as soon as before. The same scenario then lost no lane, in a run whose clients also dialled for workers first.

**Not chosen.** Four timeouts for everyone would hold up the lanes of workers that died with the brokers for 9 s more. The server's own line of handshakes does not show a worker that waits in its own process.

**Tests.** `TestARestartedBrokerWaitsWhileWorkersKeepComingBack` failed before. `TestARestartedBrokerWaitsNoLongerForADeadWorkerIfTheRestArePrompt` and `TestWorkersThatTrickleBackKeepADeadOnesSessionOnlySoLong` hold the bounds.

**Found by** the model that was mending the handshakes.
