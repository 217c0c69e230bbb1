# A copy's later places hid missing bundles

This bug is fixed.

**How it showed.** A slow copy of a running folder had early files of bundles, an early checkpoint, and later places. A broker that started on it jumped to its peers' checkpoint, fetched the chapters, and reported no missing blocks, though it lacked 24 events. Its first scrub had ended before the jump, so only the next one found them, which may come an hour later.

**The cause.** A places file made its chapter count as whole, even if it was later than the checkpoint that vouches for the files of bundles.

**The fix.** A broker that starts from a checkpoint takes the places above it for damaged. Its scan has found all bundles since that checkpoint, so it files those again and fetches the rest. With no checkpoint the scan may be cut short, so the places still count then.

A scrub also follows each jump. That alone would only shorten the false claim, but it covers a start with no checkpoint.

**Found by** `TestACopyOfARunningFolderNeverGivesAWrongAnswer`, once other changes had moved its random draws. `TestAVoterClaimsNoBundleByPlacesAboveItsCheckpoint` scripts the fault.
