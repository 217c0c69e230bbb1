# A kept copy with a given-up change outranked every later export

**How it showed.** A client kept a change of keys in `cluster.toml.newest`, and a recovery gave it up. The members then replaced other keys under lower version numbers. With the newest export beside it the copy still won, so `verify` counted replaced keys, and the client was locked out.

**Cause.** The copy won whenever its version was higher.

**Fix.** A copy that has a change which the file lacks is ranked by the recoveries that each tells of (`config/given_up.go`, deleted in c72afcb4):

- The file wins if the approvals of its last change name a later recovery than the copy knows of.
- The copy wins if it knows of a later recovery than the file, or of the same one and it merely goes on from the file.
- Otherwise nothing proves which is right. If their keys differ, `verify` and `Dial` fail with an error that names both.

Before version 4 of the rules an export can list no recovery, since earlier releases refuse unknown settings. It names the last one in a comment.

**What failed.** At first the differing changes themselves were compared, and a tester showed that this chose wrongly after a second recovery from newer backups. Then only approvals counted, which name no recovery before version 4, and which an export with no later change does not have. To let the file's list of recoveries win would let an edited file bring replaced keys back, since nothing signs it.

**Tests.** `TestNeitherFilesKeysAreTrustedWhereNothingProvesWhichAreInForce`, the three `TestAKeptCopyWithAGivenUpChangeYieldsTo...`, and the scripts `lost-keys`, `newest-keys` and `recover-lost-ca`.

**Cost.** A client that has such a copy beside a new export no longer starts and mends the copy, since it would trust the wrong keys meanwhile. Someone must delete the copy, as the manual has always asked.

**What no fix can change.** An export with no later change that an earlier release made, or that was made under version 2, which records no recovery, is the old file byte for byte. The copy must outrank that. `TestAKeptCopyWithAGivenUpChangeYieldsToAnExportThatTellsOfNoRecovery` is marked as a known bug.

**Found by** a tester, a model that did not write the code, on real processes.

## Closed by eras

A cluster that an earlier release recovered opens an era at its upgrade, and the export then has a certificate with the keys in force. That outranks the copy. If it rests on the replaced key, neither file is believed, and the error names both. The test is `TestAKeptCopyOutranksAFileOnlyByWhatItsChainProves`. See [the signed chain](../../decisions/signed-chain.md).
