# Proofs of a recovery under version 3 outlasted one under version 4 that undid it

**How it showed.** A recovery goes on from backups that are older than the vote for version 4 of the rules, and a second one from newer disks that have the vote. The events between the two are lost, and their proofs stood, with right clocks.

**Cause.** Those proofs name no recovery, and their heights are below the second's. Only their dates give them away, and `verify` looked at the date only if the listed recovery had come under version 3.

**Fix.** A proof that names no recovery is refused if it is dated past all that the next recovery kept, whichever rules that came under.

**Test.** `TestAProofOfARecoveryUnderTheThirdRulesFallsIfOneUnderTheFourthUndidIt` failed without the fix. It judges a made-up list of recoveries, and the case was not run on brokers.

**Cost.** None is known. [Wrong clocks](framed-after-recovery.md#what-earlier-rules-leave-no-record-of) still hide such a proof.

**Found by** a model that read the code.
