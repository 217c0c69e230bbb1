# A plan's serial could be below the term of an earlier release's recovery

**How it showed.** If all clocks were ahead at a recovery by an earlier release, and the cluster had not been upgraded, a plan's serial was below that recovery's term. By the code, ids then start at that term plus 2³² whatever the serial, so two recoveries from the same backups would hand out the same epochs. The era of an upgrade, whose serial follows that term, would outrank the plan's too.

**Cause.** Serials passed only plans with serials, and those releases kept no record beside the admin's certificate.

**Fix.** A serial also passes the highest term that f+1 brokers claim. One broker's word cannot count, since a liar could use the serials up. So start f+1 brokers on such a backup, or let them catch up, before you plan.

**Test.** `TestAPlanPassesTheTermOfAnEarlierReleasesRecoveryThoughItsClocksWereAhead`.

**Found by** a model that did not write the code, by reading.
