# One step of the sweep could pass the limit on a frame

**Found by** a model, by reading.

**How it showed.** In a test, a voter with sixteen stores and one late lane made a step of over 64 MiB, which is the most that its channel carries. That takes events whose bytes are in the voter's own folder, as an extract's are, and spools with 64 MiB of memory or nearly. It was not run on real processes.

**Cause.** A step was an eighth of all keepers' windows together, on the view that it is dealt out among them. One lane goes to one keeper.

**Fix.** A step is also at most the widest window, which is 32 MiB or less, and the bundle that passes that. A replay's steps already had a bound.

**Test.** `TestOneLanesStepsFitAFrameBesideTheMostStores` fails without the fix.

**Cost.** None with up to seven stores. With more, steps are up to half as large, which was not timed.
