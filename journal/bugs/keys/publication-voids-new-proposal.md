# A hostile leader could delay its own expulsion

**How it showed.** A publication of keys that was ordered just ahead of a proposal made that fail with `ErrConflict`. A leader chooses that order, and may publish 16 times at once and then every ten minutes. So it could fail each `member expel` of an admin who did not try again at once. A test showed the conflict, and the attack itself was not played.

**Cause.** A proposal names the next version, and a publication takes one. Only proposals that were already open were moved on.

**Fix.** The proposer tries again under the new version, if nothing that is voted has changed meanwhile. The liar's burst then runs out within one command.

**Test.** `TestAPublicationJustAheadOfAProposalDoesNotVoidIt`.

**Cost.** One ordered read after a conflict.

**Found by** the model that fixed it, from a lead whose finder is not recorded.
