# The simulator took a filed bundle for a dropped one

**How it showed.** Seed 880204 at `b468a417` broke `kept-until-told`: a store no longer had the bundle that had been given to its member alone.

**Cause.** Six brokers had reported the bundle, a block had ordered it, and every store had filed it. Its member led until it lost power, so it had most likely proposed the bundle as an eager one, in a block that was never decided. The check allowed only for an eager bundle in a decided block.

**Fix.** It now allows for any bundle that the stream's description shows to be ordered. Other checks judge those.

**Found by** the simulator.
