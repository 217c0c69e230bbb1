# Copy and verify compared dates across a jump of clocks

**How it showed.** After clocks were set back, `archive copy` left a mirror with its old head. After they jumped ahead, `verify` failed an archive that had kept up until it was unlisted.

**Cause.** Both compared raw block times.

**Fix.** `copy` compares heights, and `verify` leaves out the jumps that the head attests.

**Tests.** `TestACopyOfAnArchiveIsFreshenedAfterClocksWereSetBack` and `TestAnArchiveThatIsUnlistedJustAfterAJumpOfClocksHasKeptUp`.

**Found by** a model that read the code.
