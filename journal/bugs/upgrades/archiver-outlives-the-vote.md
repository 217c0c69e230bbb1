# An outdated archiver ran on after the vote, and archived nothing

**How it showed.** It logged "will try again ... upgrade tallylog" for ever, so its supervisor saw no failure. An idle gateway and a console ran on too.

**Cause.** Only servers and backups watched for rules that they lack.

**Fix.** Those three commands run under `blocking.UntilOutdated`, which ends them once f+1 brokers say that they follow such rules. Ending at any `ErrOutdated` would have let one damaged head stop an archiver, since an unknown format gives that error too. Programs of earlier releases stay as they are, so this helps from the next upgrade on.

**Test.** `TestAnIdleJobEndsAtAVoteForRulesThatItLacks`.

**Cost.** None is known.

**Found by** an independent tester (a model), on real processes.
