# The remedies did nothing for an unlisted topic's head, or for a first tile

**How it showed.** With an unlisted topic's head deleted, the archiver succeeded and made none. A copy from an archive that began earlier did not mend a missing tile.

**Cause.** Brokers attest no step that retention has removed, so such a head cannot be made again. And the tile in which an archive begins has zeros for earlier steps, so no other archive has that object.

**Fix.** The archiver keeps a spare of a head that is unlisted, or whose steps have all expired, and puts that in place of a missing or shorter one. With no spare it fails, and says what to do. A copy builds the first tile from the source's hashes. A tester of the fix found that an older head overwrote the spare, and that a spare went stale after a relisting. Another found that a relisted archive ignored its spare, and overwrote it. All three are mended.

The tile's script now finds 500 events more than it expects, since the target [takes in the earlier steps](copy-onto-damaged-head.md) that the copy brought. It passes if those are allowed.

**Tests.** `TestTheHeadOfAnUnlistedTopicComesBack`, `TestAListedArchiveTakesBackASpareThatHasMoreThanItsHead`, `TestASpareHeadStaysCurrentOnceTheArchiveIsListedAgain` and `TestACopyMendsATileFromAnArchiveThatBeganEarlier`.

**Cost.** One more request for each head.

**Found by** an independent tester of archives (a model).
