# No test of the state held the sixth rules to their policy on short disks

**Closed.** An independent reviewer (a model) found it while checking [two replaced tests](../brokers/shared-batch-charge.md).

**The gap.** Those two demanded that short disks push events out, as the sixth rules do, and were rewritten for the seventh. But brokers of two releases execute the sixth rules side by side until the vote, so a change to that policy would part their states. With that policy taken out on purpose, every other test under `internal/core/state` passed, and so did the recorded chains.

**The fix.** `TestUnderTheSixthRulesShortDisksStillPushOutEventsForCommitsAndSharedSends` has both old cases with their old bounds, and fails for that change. The product had no fault.
