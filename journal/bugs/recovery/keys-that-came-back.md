# A recovery brought back a replaced reading key, a revoked certificate and a lifted ban

**How it showed.** Each took a recovery from an older backup. New events were encrypted for a reading key that `member replace` had replaced. A key that the backup had revoked worked again, if its member had since changed its CA. And a lifted ban came back beside a later expulsion, so that no vote could ever pass.

**Cause.** An opening took only signing keys, addresses and the roster from the newest configuration. It was then applied like one vote, for which a wholly new CA ends the old one's revocations and published keys.

**Fix.** From the sixth rules an opening also carries the rules, reading keys and allowances, and lifts the bans that were lifted if they would leave no quorum. A vote for rules or reading keys gets into the chain by a [restatement](upgraded-cluster-lost-its-links.md). An opening keeps every revocation, and keeps published keys unless the reading key or the broker's key was replaced.

**Attempts that failed.** At first an opening lifted every ban that the chain lacked. A ban makes no link, so a second recovery lifted one that nobody had. An independent tester (a model) found that, and `TestASecondRecoveryKeepsABanThatItsBackupHas` shows it. A vote for a reading key was first made a link of its own. It then took force a block later, and refused the publications that follow it.

**Tests.** `TestARecoveryKeepsALaterReadingKeyAndTheRulesThatKeepIt`, `TestARecoveryKeepsWhatAMemberRevokedAndPublishedBeforeItChangedItsCA` and `TestALiftedBanDoesNotComeBackBesideAnExpulsion`. `TestARecoveryTakesEachFieldFromTheNewestKeysOrFromTheKeptBlock` fails for any field that nobody has decided on.

**Cost.** Brokers of the fifth release must execute an opening alike, so all this holds only once the sixth rules are voted. A list of revocations that `member replace` had emptied comes back. A voter gets room beside it, but a participant with a full list needs new keys again.

**Found by** an independent tester of members and recovery (a model), on real processes.
