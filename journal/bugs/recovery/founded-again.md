# A cluster that was founded again had the same fingerprint

**How it showed.** The members founded a new cluster from the same terms and cards. One broker that started on its old folder halted it, and the old cluster's proofs verified in it.

**Cause.** The fingerprint was a hash of the terms and cards alone.

**Fix.** `setup assemble` draws a nonce, which the fingerprint covers. Files without one keep their fingerprints.

**Test.** The script `founded-again`.

**Cost.** The cluster file gains a line that earlier releases cannot read, in clusters whose rules they lack anyway. Two people who assemble a draft now get different fingerprints.

**A second try** handed a member the old draft again, which it signed, and so got the old fingerprint. `setup sign` now keeps each signature in the folder's `signed/`, and refuses a fingerprint that it has signed, or whose signature an earlier release left in `signature.toml`. One refusal stops a founding. The script `draft-again` shows it. The cost is that a member which mislaid its signature must copy it from there. Members that all skip signing, and finish with the old signatures, have the old cluster file byte for byte, so no program can tell that they mean a new one.

**Found by** the models that reviewed the third release.
