# A cluster that was founded again had the same fingerprint

**How it showed.** The members founded a new cluster from the same terms and cards. One broker that started on its old folder halted it, and the old cluster's proofs verified in it.

**Cause.** The fingerprint was a hash of the terms and cards alone.

**Fix.** `setup assemble` draws a nonce, which the fingerprint covers. Files without one keep their fingerprints.

**Test.** The script `founded-again`.

**Cost.** The cluster file gains a line that earlier releases cannot read, in clusters whose rules they lack anyway. Two people who assemble a draft now get different fingerprints. Members that sign an old draft again, or one with its nonce copied, still get the old fingerprint.
