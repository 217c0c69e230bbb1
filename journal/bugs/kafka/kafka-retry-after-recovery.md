# After a recovery the gateway acknowledged retries and stored nothing

**How it showed.** An idempotent producer was cut off with two batches unanswered. They were stored, and a recovery gave them up. The producer sent them again, and got their old offsets, though the log had neither.

**Cause.** The gateway answered a retry from the first try's receipt, and never asked which history that was of. No send failed, since none had to be made.

**Fix.** Sessions and receipts carry the last recovery that was known. A session from before a later one is opened again, so its sequences come from the cluster, and its receipts are dropped unless [those show them to be kept](write-only-false-loss.md). When a new epoch repeats an unanswered record from before a recovery, the gateway reads that offset to see whose event is there. An answer that rests on an earlier try also waits for an ordered read, since an idle gateway has heard of no recovery.

**Tests.** `TestARetryIsNotAcknowledgedFromAHistoryThatWasGivenUp` and `TestANewEpochStoresAgainJustTheUnansweredRecordsThatARecoveryGaveUp`.

**Cost.** A retry of a stored batch waits for one ordered read, which retries share, and so is not answered during an outage. A retry whose receipt was dropped is looked for in the log, and is refused if the gateway may not read it. With three gateways opening sessions at once, a new epoch's repeat of a record that a recovery had kept was refused in two of three runs, and not stored twice. The likely cause is that another gateway fenced its first send, after which the record is no longer listed as unanswered.

**Found by** a tester, a model that did not write the code, on real processes.
