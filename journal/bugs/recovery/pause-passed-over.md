# Votes could pass over the pause of retention

**How it showed.** In tests of execution, after a recovery that may have lost votes, a proposal forgot a deleted topic, which removes its events at once. A lost vote may have listed an archive for them. Another proposal named the next recovery as reopened, which would then have begun open.

**Cause.** Only expiry asked whether retention was paused, and nothing checked the number in `reopened_in`.

**Fix.** `identity.CheckPause` refuses a forgetting unless the same proposal reopens the cluster, and any new number but the present era's. Proposers and approvers check it under all rules, and brokers under the eighth. For that, approvers now read a proposal in the present era, and no longer in the first.

**Tests.** `TestNoTopicIsForgottenWhileRetentionIsPaused` and `TestAVoteReopensOnlyThePresentEra`.

**Cost.** A cluster that is at its limit of topics can make no other until it has reopened.

**Found by** two independent testers (models), by reading.
