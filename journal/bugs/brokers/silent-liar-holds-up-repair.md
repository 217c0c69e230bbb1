# A silent liar holds up the repair of history

This bug is open, and has no scripted test yet. It costs time, and the run showed no lost event.

**How it showed.** In seed 3101587 at `0a3a2671`, a broker that had jumped to a checkpoint still lacked 1,896 blocks after a minute of calm. Retention was 32 KiB, and one liar never answered repairs.

**Cause.** A fetch tries each peer in turn, so whatever no honest peer supplies is asked of the liar too. A peer's timeout is four times its delay, and each timeout counts as a delay. So the waits for the liar grew from 4 s to 12, 25 and 30. Chapters come one at a time, and bundles for four, so the other gaps wait meanwhile. The honest peers had probably removed that history, but that was not checked.

**What might fix it.** A peer whose bytes are not arriving could keep a short timeout, or a fetch could end once its gap is no longer wanted.

**Found by** a model that did not write the code, with fresh seeds.
