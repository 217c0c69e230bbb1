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

**Found by** a model that did not write the code, on real processes.
