# Sound archives failed `verify` for good

## After a longer age

**How it showed.** Once any step had expired, a vote for a longer `archive_age` made `verify` say that the steps before the first were missing. Going from five years to ten would have had it say so for five years, and hide any true loss of that kind.

**Cause.** The head's attested answer had only the present age.

**Fix.** When the age changes, the state notes for each listed archive up to when the old age let steps go, and brokers attest that too. It changes only at a vote, so brokers at different heights still give the same answer. A note in the head would have been only the archiver's word.

**Tests.** `TestALongerArchiveAgeRemembersWhatAShorterOneLetGo` and `TestStepsGoAtTheirAgeAndNotBefore`.

## After mending from another member's

**How it showed.** A copy also brings topics that do not list the target's member. No archiver adds to those, so `verify --through` failed from then on.

**Fix.** A topic that lists none of the archive's signers, in its head or in the cluster file, need not reach that time. It could as well have been absent. Leaving such topics out of the copy would not do, since an emptied target does not say whose it is.

**Test.** The script `archive-copied-topics`.

## After an unlisting, or a recovery that gave up the topic

**How it showed.** Once a topic took a member off its list, `verify --through` named it for any later time. If a recovery gave up a topic's creation, or only the vote that listed the archive, its head was out of date for good.

**Cause.** Such a head rightly stands still, but offline it looked the same as an old copy. A cluster file cannot tell them apart, since it follows only changes of keys.

**Fix.** The archiver asks the brokers whose archives the topic lists as of the present time, and signs their attested answer into the head. That time then counts for `--through`, if the head shows that the member was listed before, and [had kept up until then](incomplete-archives-passed-verify.md). So an old copy still fails, and so does a head that a member who was never listed has signed. With that answer from after a recovery, a head of which nothing was kept is reported as given up. If some steps were kept, the archiver has the last of those attested again.

The archiver's word alone would have let a hostile one pass without archiving. One answer for the whole archive would have let a bucket show it beside an old head.

**Tests.** `TestATopicThatHasUnlistedAnArchiveNeedReachNoLaterTime` and `TestAnArchiveIsSoundOnceARecoveryHasGivenUpItsTopicOrItsListing` failed first. The scripts `archive-loses-steps` and `recover-lossy` use the real programs.

**Found by** a model that did not write the code, on real processes.
