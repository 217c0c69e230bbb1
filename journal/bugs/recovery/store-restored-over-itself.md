# A store that was restored over its own files lacked events for good

**How it showed.** A store's backup was copied over its folder, which had not been emptied. Payments of one size went on. The scrub, `inspect` and `status` then all said that the member was whole, but an export of its folders gave 10,153 of 12,281 events. Meanwhile the voter logged that its disk had no room, with 45 GB free.

**Cause.** The later `places-*` files stayed, while the newest segment went back. New bundles were written where those places pointed, and bundles of one size landed exactly there. A store has no chapters, so its scrub and `inspect` took any sound bundle of the right size for the one that belonged there.

**Fix.** A store's places now have four bytes of each bundle's hash, which the scrub, `inspect` and compaction compare. The voter then mends the loss like any damage. Three smaller faults went with it:

- A note of damage was kept by its place alone, so it also hid the sound bundle of another chapter that lay there. It now names the chapter and the bundle.
- A bundle that a start had kept in memory was given to any read of its place. It is now given only for its own ref.
- Any bundle that a chapter still lacked after mending was blamed on the disk's room, even if its damage had only just been found.

**An option that was turned down.** A start could forget the places that lie past the log's end. But a refill can put any chapter's bundles there, so every start would have to read every places file.

**Tests.** `TestAStoreThatWasRestoredOverItsOwnFilesFindsWhatItLacks`, `TestAStalePlaceDoesNotGiveTheBundleThatAStartFoundThere` and `TestDamageThatIsFoundWhileAChapterIsMendedIsNotBlamedOnTheDisksRoom` failed before. The tester's run on real processes now exports 12,285 of 12,285 events, with no word about room.

**Cost.** A store's places take up to five more bytes for each bundle, in a field that the third release ignores. Places that the third release wrote lack it, so only a read of the very bundle finds such a loss among those. As with any damage, the member counts as whole until the scrub or a read comes to it.

**Found by** a tester, a model that did not write the code, on real processes.
