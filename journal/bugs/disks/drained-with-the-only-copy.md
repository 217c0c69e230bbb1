# A drained store seemed to have its member's only copy

The simulator showed it, and an independent reviewer of the tests (a model) traced it. The check was wrong, and the product lost nothing.

**How it showed.** At `85cfc302`, seeds 52018 and 91001555 failed `knows-its-gaps`: a store was said to be drained, and had its member's only copy of a bundle.

**The cause.** A two-faced relay had sent two bundles under one number. The store held the twin that was never ordered, which nobody needs. The check guessed the winner from who had reported each, and with liars counted for both it could not tell.

**The fix.** The witness records the hash of each bundle that a broker executes, and excuses a bundle only if another hash is recorded for its number. Both seeds pass with that one change.

**That it still catches a loss.** With the planted bug `drained-store-keeps-unfiled-bundles`, the new check failed at least 15 of 333 seeds that drain a store beside a two-faced relay. In two of those, of which one is seed 2003, the lost bundle was the ordered one of two twins.

**Test.** `TestABundleLosesOnlyToATwinThatWasOrdered` replaces `TestABundleLosesOnlyToATwinThatAloneHasAQuorum`. It costs nothing, and no attempt failed.
