# A copy cut off an archive's start

**How it showed.** A member was voted off a topic's list and on again, and began an archive at a new URL, as the manual says. `archive copy` from the new one into the old then left the old with two events of its ten. The copy and `verify` both exited with 0.

**Cause.** A copy replaced any older head of the same member, if the source had every step since its own listing. Nothing but the head leads to steps before a gap, since buckets are never listed.

**Fix.** The source must also have every step since the target's first, but for those that have expired. Otherwise the target keeps its head.

**Test.** `TestACopyFromAnArchiveThatBeganLaterTakesNothingAway`.

## So could a member that was not listed

`verify` took the start from the signer's listing, and asked for none if there was no listing. So a bucket and any unlisted member could drop the first years, unless `--archived-by` was given. Such a signer is now held to the latest listing. `TestVerifyCatchesWhatOnlyAnArchiverVouchesFor` has the case. A member that was listed later could still sign for its own shorter archive, [until that was mended too](verify-passed-too-much.md).

**Found by** a model that did not write the code, the first on real processes and the second by reading.
