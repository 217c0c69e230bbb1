# Events that a recovery kept were set aside too

Nothing was lost, but an operator who appended the export again would have doubled those events.

**How it showed.** `recover-store-ahead.txtar` failed once at `d008727f`, under the race detector on a busy machine. Beside the twelve events that were given up, the broker had set aside two that the new era kept. About a hundred further runs did not show it again.

**Cause.** A broker on an empty folder pulls the bundles of the first blocks, though its store has filed them. If it then jumps to a checkpoint, the store says that those chapters are whole, and nothing files the new copies. They stay loose, and every loose bundle of an earlier era was set aside. `TestSecondCopiesOfKeptBundlesAreNotSetAside` stops the broker after its first pulls, and so failed every time.

**Fix.** Before it copies any bundle, the broker reads the tables of the chapters up to the era's cut, once for its whole queue, and frees the bundles that they name. That covers second copies from any source, such as a sibling store. It compares hashes too: a stream's last ordered number would have been cheaper, but a given-up block may have ordered a rival under the same number.

**After retention,** those chapters are gone. From the sixth rules an opening lists how far each open stream was ordered in its proven blocks, which no block of the parent era can contradict. A broker frees those bundles. `TestAMemberThatReturnsAfterRetentionSetsAsideJustWhatWasGivenUp` shows it.

**Another race in that script** showed in those runs, in about one of four. It stopped the broker half a second after its start, before any checkpoint of its own had said that it has stores, so `inspect` took their bundles for missing. The script now waits for the broker to vote before it sends more.

## Closed streams and earlier recoveries

**How it showed.** A model reasoned that three kinds of kept bundle could still be set aside once their chapters had expired, and two simulated tries did not show it. It takes a store that stops with the bundle loose, and returns after the recovery and after retention.

**Cause.** An opening said nothing of a stream that had closed before the cut, or of what its carried blocks ordered. And a broker looked only at the last recovery's opening, to which the streams of earlier eras are all unknown.

**Fix.** No record of closed streams is needed. Every lost block comes after the proven one, so none can have ordered a bundle of a stream that was closed by then. Under the eighth rules an opening gives the highest stream id at that block, and eight bytes of the hash of each carried bundle. `control.Cuts` judges a bundle by the first recovery after its stream opened, whose opening it takes from the chain. A later one would call the stream closed, and so let go of what the first gave up.

**Tests.** Both cases of `TestNoKeptBundleIsSetAsideOnceItsChapterHasExpired` failed before. `TestOnlyWhatALostBlockMayHaveOrderedCountsAsLost` has the carried bundle and its rival.

**Cost.** An opening grows by a few bytes, and by eight for each carried bundle. A bundle of a closed stream that was never ordered is now freed, as it is with no recovery.

## Sends that were made twice

**How it showed.** The model that fixed the above read it in the code. A producer that runs on through a recovery sends its unanswered batches again, and so does one that leaves a slow relay. The log then has the send, and its first copy is set aside. That takes no more than a recovery under load.

**Fix.** The export has the state as of its last block. It passes over a batch whose session has used that sequence, and says how many events those had. A session that ended for lost history vouches for nothing, since its producer may have been told another outcome.

**Test.** `TestASendThatItsProducerRepeatsAfterARecoveryIsNotExportedAsGivenUp` failed before.

**Cost.** One look-up for each batch.

**What no disk may show.** A program can send an event again in a new session, which looks like a second, equal payment. The state also forgets all but a member's latest ended sessions. In both cases the export lists the event, and says that it may be in the log, since to leave it out could hide the only copy.
