# An archive could forget why one of its steps has a hole

**How it showed.** A second vote of loss dropped an earlier one from the configuration. If the archive's head was then made again, or three members replaced their keys while its archiver was down, the step with the hole counted as damaged for good.

**Cause.** A proposal left out every loss that had expired on the brokers, so only an old attestation in the head proved it.

**Fix.** Proposals keep the losses of topics that have archives, and from the sixth rules an approval refuses one that drops them. A head that alone lists a loss also gets a spare.

**Tests.** `TestAHeadIsMadeAgainThoughALaterVoteOfLossHasFollowedAnArchivedOne`.

**What remains.** Losses that the fifth release has dropped, or that do not fit in [the 6,000 ranges](limits-of-lost-data.md), still rest on the head alone.

**Found by** an independent tester of reads (a model), on real processes.

**A lead that did not repeat.** `prove` was said to serve, after a second vote, an event that `consume` called lost. With this fix, both called it lost before and after a second vote, in one run on real processes. The event had expired, and the archive that two brokers read had a sound copy.
