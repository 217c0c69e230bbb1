# A store that was just over its limit lost most of its share

**How it showed.** In `TestAStoreWithAThirdOfItsSpeedGetsWhatItCanCarry`, the slow stores were 0.267 busy at the end, where 0.3 is asked for. That began with a change to the spool, which only dealt the seed anew. Seeds 1 to 5 had a mean of 0.34 at `62d17169`, two of them under 0.305, and 0.36 after it.

**Cause.** Each cut took at least 15%, however little the strain was over its limit. A strain is a moving mean, and stays up for several steps after its cause has gone. So strains of 1.55, 1.42 and 1.38 took one store from a share of 0.77 to 0.31, and later ones of 1.03 and 1.25 to 0.20. It then rested for twice as long as before.

**Fix.** The least cut is gone. A share is divided by the square root of how far the strain is over its limit, and at most halved.

| | Seeds | Mean part of the time busy | The least | Seeds under 0.3 | Seeds with a second's p99 over 100 ms |
|---|---|---|---|---|---|
| Before | 5 | 0.36 | 0.27 | 1 | 0 |
| **With the fix** | 16 | 0.40 | 0.32 | 0 | 1 |
| A step's pause after each small cut, in its place | 8 | 0.35 | 0.24 | 2 | 1 |
| A limit of 3.5 times the middle store's strain, in its place | 16 | 0.46 | 0.34 | 0 | 1 |
| The fix, and a limit of 3 times | 12 | 0.42 | 0.31 | 0 | 2 |

The higher limit keeps these stores busier, but would overlook crowded stores that the present one [was chosen to find](../../decisions/free-blocks.md#late-streams-and-crowded-stores).

**Cost.** A store that is mildly strained sheds its streams some steps later.

**What remains.** Seed 16 has a second with a p99 of 223 ms, which is not traced. [Four seeds of 16](cut-while-recovering.md) missed that limit when it was last counted. The first cuts after a sudden slowing still overshoot.

**Test.** `TestAStrainJustOverItsLimitCostsLittleOfAShare`.

**Found by** the simulated test, and traced by a model.
