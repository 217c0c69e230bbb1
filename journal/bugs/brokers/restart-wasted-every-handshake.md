# After a restart of every broker, workers' handshakes all ran out of time

**How it showed.** `worst.toml` ran on 268 machines, with 5,000 producers and 880 workers. Every broker and store was killed at 120 s and started at 125 s. The cluster never recovered, where an earlier build had taken 21 s. Workers verified events from 133 s, but a handler ran on only 2 of their 170 machines. Their credit filled, and thousands of sessions ended at 157 s. Voters used about three cores throughout, of which their loops took under one. Stores took up to 6 s to reach their own voter, and relays were told that brokers were busy.

**The causes.** All were in [the admission of crowds](../../decisions/crowds.md), which had been tried only with newcomers.

1. **A worker's handshake kept its rank once it had begun.** A handshake needs three turns or more, and went to the back of the workers' line for each. With 1,760 in line, all advanced together, and ran out of their 5 s together. Then they dialled again. A worker whose heartbeats reach too few brokers has no lease, and so starts no call. That is why lanes "waited longest for the handler".
2. **Turns rested after any work.** On a busy machine that left a sixth of their time, though the sessions that a rest protects were the ones in line.
3. **A restarted server knows no host.** So stores and voters stood in the workers' line, and relays in the producers'.
4. **A full queue evicted by host and age, whatever the errand.** Strangers of one site all answer for its places, so a store weighed over half as much as a machine with a hundred producers.

**The fix.** Handshakes that have begun go first, up to 32 turns in a row. Servers say so in their hello, and come next. Only newcomers' work leads to a rest, and none begins while an old caller waits. A full queue evicts from the errand with most places, and counts ordinary ones four times. A client ranks its own dials as a server would.

`faults/crowd-restart.toml` has 4,000 producers and 700 workers, here on nine cores. Each row is one run, of 35 to 50 s.

| Build | Delays usual after the return | Lanes lost by healthy workers |
|---|---|---|
| Before there were turns | Not in the 15 s left | 425 |
| With the bug | Not in the 30 s left | Every session ended |
| The servers' part of the fix | 11 s | 148 |
| With clients' ranks, and [a wait for returning workers](../groups/restarted-voter-ends-sessions.md) | 12 s | 0 |

The four causes were not timed apart. The first and the fourth come from reading the code and from the tests, since a server records nothing of its line.

**Its cost.** In `join-storm.toml` at 500 events/s, no lane was lost with either build. The p99 was 236 and 253 ms, against 192 and 223 before, and the longest stall 416 and 471 ms against 333 and 442. A caller that does not call itself a newcomer, such as one of an earlier release, can keep half the processors busy without rests.

**Wrong guesses.** Blocks had fallen to 24 a second and commits seemed to wait, so full blocks, busy loops and the rules for storms were suspected. The loops were under a third busy, and workers had nothing to commit. A voter also began to refill history that its stores had, but it did so in the earlier run too, and still does.

**Tests.** `TestWorkersThatAllDialAgainAtOnceWasteNoHandshake` let in 60 of 300 with 319 handshakes before. The others are `TestARestartedServerTakesServersAndThenWorkersBeforeProducers`, `TestATurnRestsOnlyAfterNewcomersAndWhileNoOldCallerWaits` and `TestACrowdOfProducersEvictsNoServerOrWorkerOfItsSite`. The simulator could not have found it, since its handshakes take one turn.

**Found by** a run at full size.
