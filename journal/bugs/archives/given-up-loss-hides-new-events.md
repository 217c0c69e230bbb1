# A vote of loss that a recovery gave up hid new events

**How it showed.** Events were voted lost, and a recovery from an older backup gave up both them and the vote. New events took those offsets. After any read of the archive, brokers called them lost, and a group committed past them.

**Cause.** An archive's head keeps every list of losses that it has seen, and brokers applied all of them to every offset.

**Fix.** A list counts for a step only if the step's height was kept from the era in which the list was attested. Brokers take from an archive only the losses within steps that they have read, and forget them at a recovery.

**Tests.** `TestAVoteOfLossThatARecoveryGaveUpHidesNoNewEvent`.

**Found by** an independent tester of reads (a model), on real processes.
