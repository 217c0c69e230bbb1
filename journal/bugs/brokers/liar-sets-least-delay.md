# A liar could set the least delay

**How it showed.** In the simulator, one broker of four answered no ping for 20 s on a new link, and then only the first. Once an honest broker was down too, another took 40 s for the delay that distance explains. The window is a rate times that delay, so it would have held no flood.

**Cause.** The window's least delay is at least twice the round trip to the nearest quorum that answers. While an honest broker is silent beside f liars, a liar is in every such quorum, and nothing capped its round trip.

**Fix.** That floor is now at most a second. A cluster that is slower still has its measured delay, as before. Liars can still raise the floor to that second while an honest broker is silent, and what a flood then costs was not measured.

**Test.** `TestALiarCannotRaiseTheLeastDelayPastASecond`.

**Found by** a model that did not write the code.
