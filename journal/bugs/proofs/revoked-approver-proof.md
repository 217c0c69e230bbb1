# A revoked approver spoilt the proof of a change

**How it showed.** An approver revoked its own certificate between the lock of a change of members and its enactment. A broker that had stopped in between could not follow the proof, and so could take no checkpoint.

**Cause.** The proof was judged by the revocations that its reader knew, which may be later than the lock.

**Fix.** Following a proof ignores revocations. Its f+1 confirmations include an honest broker's, which shows that the approvals counted when the change was locked. No vote is needed.

**Test.** `TestAChangeCanBeFollowedFromTheBlockThatRevokedAnApprover`.

**Cost.** A forger who has f+1 broker keys can now use revoked admin keys too. That is outside the fault model.

A second, independent reading of the fix and its tests found no fault.

**Found by** the models that reviewed the third release.
