# The fifth release took an export under the sixth rules for a forgery

**How it showed.** Given such a file, its programs said that a change was approved by 0 members, and not that they must be upgraded.

**Cause.** The link for the new rules was written as a change of keys, which that release reads and finds false.

**Fix.** A file now has it as a link of a kind that the fifth release does not know, which it answers by asking for an upgrade. If the file lists a revocation or a ban, it names an unknown setting instead.

**Tests.** `TestAFileHasNoChangeUnderTheSixthRulesThatTheFifthReleaseWouldRead`.

**Cost.** None. Its `status` still needs an earlier file.

**Found by** an independent tester of upgrades (a model), on real processes.
