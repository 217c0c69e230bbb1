# `recover apply` can defeat its own plan

This bug is [closed by eras](#closed-by-eras).

**How it showed.** In 2 of about 16 recoveries under load, one marked broker took the plan, and the other three refused it as below their height. The cluster stayed stopped until a second plan was signed, and nothing was lost.

**Likely cause.** The first broker's vote completes a pending block before the plan reaches the rest, which have then passed it. That is from the logs and the code, with no control run.

**Found by** a tester, a model that did not write the code, on real processes.

## Closed by eras

Seals fix what is kept, so a block that is decided meanwhile is kept too. See `TestAPlanHoldsThoughPendingBlocksAreDecidedAfterItWasMade`. [Eras](../../decisions/eras.md) has the design.
