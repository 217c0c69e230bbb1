# A slow store's share was cut while it recovered

**How it showed.** In `TestAStoreWithAThirdOfItsSpeedGetsWhatItCanCarry`, the slow stores were 0.25 busy at the end, where 0.3 is asked for. It began once [a store counted as strained sooner](../../decisions/free-blocks.md#late-streams-and-crowded-stores).

**Cause.** A strain is a moving mean, and now takes longer to fall below its limit after a cut. Any one step in which it fell by under a tenth brought another cut, often to nothing.

**Fix.** It is judged by its fall since its peak.

| In 16 seeds, or the first 8 | Mean part of the time busy | Seeds under 0.3 | Seeds with a second's p99 over 100 ms |
|---|---|---|---|
| `0b27131f` | 0.40 | 1 of 8 | 1 of 8 |
| Before | 0.32 | 6 of 16 | 3 of 16 |
| **With the fix** | 0.36 | 0 of 16 | 4 of 16 |
| The old limit of 3 ms in its place | 0.38 | 1 of 8 | 3 of 8 |
| A limit of 1.5 ms in its place | 0.29 | 5 of 8 | 2 of 8 |
| A lower cap on each sample, or on the mean, in its place | 0.29, 0.31 | 2 and 4 of 8 | 2 of 8 each |
| The fix, and a rest that begins as the strain falls | 0.31 | 2 of 8 | 2 of 8 |

**What remains.** The test plays seed 1, and a quarter of the seeds miss its limit on the p99. Seed 6 has a second of 1.25 s, and had one of 0.66 s on `0b27131f`. That is not traced.

**Test.** `TestAStrainThatFallsUnevenlyBringsNoFurtherCut`.
