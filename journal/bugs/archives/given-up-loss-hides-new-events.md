# A vote of loss that a recovery gave up hid new events

**How it showed.** Events were voted lost, and a recovery from an older backup gave up both them and the vote. New events took those offsets. After any read of the archive, brokers called them lost, and a group committed past them.

**Cause.** An archive's head keeps every list of losses that it has seen, and brokers applied all of them to every offset.

**Fix.** A list counts for a step only if the step's height was kept from the era in which the list was attested. Brokers take from an archive only the holes that they have read, and forget them at a recovery.

**Tests.** `TestAVoteOfLossThatARecoveryGaveUpHidesNoNewEvent`.

**Found by** an independent tester of reads (a model), on real processes.

## Events that a recovery brings back

An independent tester of the fix (a model) recovered from a backup that still had the lost events. The archive kept its hole and passed its check, and retention removed the only copies. For a step that brokers keep, an archiver now takes a hole that only an earlier era's vote allows for damage, and stores and indexes the step again. `TestAnArchiveGetsTheLostEventsThatARecoveryBringsBack` shows it.
