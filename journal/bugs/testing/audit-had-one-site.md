# The audit never ran eager bundles or heights in flight

**Cause.** Both need a quorum that is over 8 ms away, and the audit's processes had only loopback.

**Fix.** `--with sites` puts its servers at four sites, and fails unless an honest leader is seen to use both. Three things showed at once.

**Early dates.** `proofs-hold` broke on 6 of the first 12 seeds, since events were dated up to 18 ms before their sends. That is [the design's price](../../decisions/eager-bundles.md#what-it-can-cost): no report that is later than the bundle can have reached the leader. Runs with `sites` allow the second that the manual states, and all others still allow nothing. The manual now says what that means for a cut, and that a lying leader can do it on one site too.

**Two mute liars.** One run stood still for 84 s after an honest disk was wiped. Both liars had drawn `deny-eager`, which spoils every WRITE, even on one site. A lost disk beside f silent members rightly stops the cluster. So only one liar may now draw that lie, as with the one that stops its own voter.

**A deaf worker shed its lanes.** One run broke `fewest-moves`. A worker that could send but not hear for 3.8 s said that it got no events, gave up its four lanes for load, and rested. Promise 6 allows that, and the check knew of no such cause, on one site either. It now waits until that worker has rested or gone and the counts are even, for 90 s at most, but only if that very worker was made deaf. Even counts alone were not enough, since they can come by chance during the rest. Any other move for load still breaks it.

## Tightened

Each of those three excused more than the manual does, and now excuses just that.

- **Dates** may be 150 ms early across sites. They may be a second early only at a height that a liar proposed, which the liars note.
- **Both liars may be mute** again, and in the run `return` they always are. One tells the truth only while a broker rejoins, which is when the manual says that one must be back.
- **Shedding** no longer suspends `fewest-moves`. It excuses only the count of the worker that was deaf or slow, its moves for load and the lanes that go back to it. The others must stay even, and every other move still counts.

**Found by** a model that did not write the code.
