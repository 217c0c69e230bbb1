# A vote that a step is lost stopped archives, ledgers and proofs

**How it showed.** After the vote, even a new archive retried the lost step for ever, and retention waited for it. Ledgers, proofs and traces of kept events were refused.

**Cause.** The archiver walks back from seal to seal, and the lost one is gone. A search for records ended at the first lost step.

**Fix.** From the sixth rules, an archive that is listed after such a vote owes only the later steps. One that was listed before takes and claims the earlier ones, and then names the remedy. Clients search for records on both sides of a lost step. A ledger then ends with `ErrLost`, which the commands print as a note, as they do for lost events.

**What remains.** One archive cannot span the gap, since the lost seals' hashes are missing from every later root. It would take a head with a second tree, in every reader, and was not tried. `TestOneArchiveGoesOnAcrossAStepThatIsVotedLost` is marked.

**Tests.** The script `lost-step`.

**Cost.** Kept events from before the loss get into no archive that is listed after it. A proof lacks any commit that was in the lost step.

**Found by** an independent tester of archives (a model).
