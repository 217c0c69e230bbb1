# A kept copy with a given-up change outranked every later export

**How it showed.** A client kept a change of keys in `cluster.toml.newest`, and a recovery gave it up. The members then replaced other keys under lower version numbers. With the newest export beside it the copy still won, so `verify` counted replaced keys, and the client was locked out.

**Cause.** The copy won whenever its version was higher.

**Fix.** Where the two have different changes in one place, the one whose last change names the later recovery wins. At first the differing changes themselves were compared, and another tester showed that this chose wrongly after a second recovery from newer backups. The test is `TestAKeptCopyWithAGivenUpChangeYieldsToAFileWithALaterOne`.

**What is open.** Approvals name no recovery before version 4 of the rules, and a file with no later change proves nothing against the copy. The manual says to delete the copy after any lost replacement. `TestAKeptCopyWithAGivenUpChangeYieldsToAnExportWithNoLaterOne` and `TestAKeptCopyWithAGivenUpChangeYieldsToALaterOneUnderTheThirdRules` are expected failures. Nothing signs a file's list of recoveries, so to let that list unseat the copy would let an edited file bring replaced keys back.

**Found by** a tester, a model that did not write the code, on real processes.
