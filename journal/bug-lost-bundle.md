# One wholly lost bundle forces a new cluster

This bug is open.

## How it shows

A block is decided, and then every disk that held one of its bundles is lost. A broker that survives has the block but not the bundle. The admins sign and apply a recovery, yet a minute later no producer can open. The only way on is to export the events and found a new cluster, which has none of the groups' offsets.

## The cause

A recovery starts from the last block that is proven, and cannot go back. No broker can execute that block without its bundle, so none executes anything after it. It takes the loss of 2f+1 disks, or lies from their brokers.

## What a fix needs

A plan would have to name bundles that every broker executes as empty, or an earlier block to go back to. Either changes execution, and so needs new rules. It must also deal with a broker that did execute the bundle and comes back late, and with clients that saw its events. No fix was tried.

## Tests

`TestAClusterGoesOnAfterEveryCopyOfOneBundleIsLost` is an expected failure. `TestAClusterGoesOnIfOneCopyOfItsLastBundleIsLeft` takes the same steps with the bundle kept, and passes. `TestIfEveryCopyOfABundleIsLostThePlanShowsItAndTheRestIsExported` shows the way out.

**Found by** the models that reviewed the third release.
