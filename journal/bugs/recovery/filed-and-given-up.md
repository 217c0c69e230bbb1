# Stores freed the given-up bundles that they had filed

## How it showed

A recovery set aside only loose bundles. A store that had filed later blocks kept their places until a new chapter ended at the same height, or retention passed it, and then freed the bundles. In the tests, 28 of 30 acknowledged events were missing from `recover export --given-up`. It took a store that went on beside a voter that went back: one restored from a backup, or one that was out of reach, stopped, and was started on an empty folder as its message says.

We first thought that a broker without stores had the same gap. It has none. A broker that has executed given-up blocks never joins the new era, and its folder exports them with proofs.

## The fix

Chapters divide the heights among them. So if the voter names a chapter that shares a block with a different one at the store, the store's is of another history. The store makes its bundles loose again, syncs its restart file, and then removes the places. From there the old mechanism does the rest: the voter files what the new era kept, and sets the others aside. A crash between the steps leaves the places, so the next question repeats them, and on a full disk they stay too.

An answer waits only for the chapters that it overlaps. Those above the voter's checkpoint follow one at a time in the background, while at most 4,096 bundles are loose.

| Not chosen | Why |
|---|---|
| The store goes by the era's cut | It must know in which era each file was written. That takes a new field, and an offer can overtake the news of an era |
| The store writes `given-up-*` files itself | It cannot tell which bundles of a chapter were kept, and the export would need a second source |

## Also mended

- The copies went on until the voter's disk was low, and a low voter takes no new events. Stores can now supply far more than fits there, so the copying stops earlier, and says so.
- An idle relay's empty bundles each got a file.
- The manual did not say that a recovery that loses nothing can leave files.

## A member that comes back after retention

Its voter never names a chapter at those heights, so the store freed them as expired.

Before a store trims a chapter that its present voter has not named, it now reads one bundle of it. Streams are numbered from their era's serial, so that dates the chapter with no new field. If it is from before a recovery and ends above that cut, the store makes it loose. `TestAMemberThatReturnsAfterRetentionSetsAsideJustWhatWasGivenUp` shows it. The cost is that such a store trims nothing further until its voter has room for the copies.

## Tests

`TestGivenUpBundlesThatAnAbsentMemberHadFiledAreKept` and `TestStoresThatWentOnBesideRestoredVotersLoseNoBundle` failed first. `TestAStoreLosesNoBundleOfAGivenUpChapterAtAnyOperation` cuts the power at each step, and fills the disk. `recover-store-ahead.txtar` uses real processes.

**Found by** the model that wrote the setting aside, and bounded by one that did not.
