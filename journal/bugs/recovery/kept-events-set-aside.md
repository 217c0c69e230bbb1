# Events that a recovery kept were set aside too

Nothing was lost, but an operator who appended the export again would have doubled those events.

**How it showed.** `recover-store-ahead.txtar` failed once at `d008727f`, under the race detector on a busy machine. Beside the twelve events that were given up, the broker had set aside two that the new era kept. About a hundred further runs did not show it again.

**Cause.** A broker on an empty folder pulls the bundles of the first blocks, though its store has filed them. If it then jumps to a checkpoint, the store says that those chapters are whole, and nothing files the new copies. They stay loose, and every loose bundle of an earlier era was set aside. `TestSecondCopiesOfKeptBundlesAreNotSetAside` stops the broker after its first pulls, and so failed every time.

**Fix.** Before it copies any bundle, the broker reads the tables of the chapters up to the era's cut, once for its whole queue, and frees the bundles that they name. That covers second copies from any source, such as a sibling store. It compares hashes too: a stream's last ordered number would have been cheaper, but a given-up block may have ordered a rival under the same number.

**After retention,** those chapters are gone. From the sixth rules an opening lists how far each open stream was ordered in its proven blocks, which no block of the parent era can contradict. A broker frees those bundles. `TestAMemberThatReturnsAfterRetentionSetsAsideJustWhatWasGivenUp` shows it.

An opening says nothing of a stream that had closed before the cut, so by reasoning its kept bundles could still be set aside. Two simulated tries, with all relays restarted before the backup, did not show it. The manual still has the operator compare an export with the log.

**Another race in that script** showed in those runs, in about one of four. It stopped the broker half a second after its start, before any checkpoint of its own had said that it has stores, so `inspect` took their bundles for missing. The script now waits for the broker to vote before it sends more.
