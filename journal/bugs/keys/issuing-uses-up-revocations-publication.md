# Issuing certificates used up the publication that a revocation needed

**How it showed.** A member issued 16 limited certificates, and then revoked a reader. `cert revoke` ended the certificate, but failed to replace its reading keys, which opened later events for up to ten minutes.

**Cause.** One rate of publications served both.

**Fix.** Under the eighth rules, a second burst of 16 is kept for publications that each use up a revocation. To exempt those from the rate altogether would let a hostile member add all that its revocations allow, about 140 MB, to every checkpoint within minutes. So a member that replaces keys for over 16 revocations, one at a time, still waits ten minutes for each further one, and is told so.

**Test.** `TestOtherPublicationsNeverUseUpThoseThatRevocationsNeed`.

**Cost.** A hostile member's burst is 32.

**Found by** a model that tested this release's fixes and wrote none of them, on real processes. It shows at 0b27131f.
