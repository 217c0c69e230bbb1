# Forged votes were checked on the loop of agreement

**How it showed.** A hostile broker sent 2,000 votes with bad signatures to each peer, and each peer checked them all on the loop that casts its own votes. No answer was wrong.

**Cause.** Plain votes wait unchecked until the loop needs them, which [saves checks](../../decisions/block-costs.md). A forged one makes no quorum, so the next is needed too. A peer's allowance of 8,000 such frames a second was set when its own reader checked them. At about 40 µs for a bad signature, each liar could take a third of the loop, and put 10 ms before each honest vote. Those times are arithmetic, since the simulator's checks take none.

**Fix.** A link leaves four votes unchecked at each height, and its reader checks the rest. An honest peer sends two. `TestAFloodOfForgedVotesIsCheckedOffTheLoop` failed first.

**Found by** a model that did not write the code.
