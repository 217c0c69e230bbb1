# One wholly lost bundle forces a new cluster

This bug is [closed by eras](#closed-by-eras).

## How it shows

A block is decided, and then every disk that held one of its bundles is lost. A broker that survives has the block but not the bundle. The admins sign and apply a recovery, yet a minute later no producer can open. The only way on is to export the events and found a new cluster, which has none of the groups' offsets.

## The cause

A recovery starts from the last block that is proven, and cannot go back. No broker can execute that block without its bundle, so none executes anything after it. It takes the loss of 2f+1 disks, or lies from their brokers.

A backup of a running broker can have such a block too. [An attempt to withhold it](live-backups.md#an-attempt-that-failed) lost events, and was undone.

## An attempt that was undone

A new command took each stopped broker's vote log back to the last block that any broker had executed, and an ordinary recovery then reported the loss. The test below passed with it, and groups kept their offsets. A tester, a model that did not write it, then found two faults on real processes:

- With stores, a stopped voter's folder cannot show what the member can execute. An outdated plan passed the command's guard, and none of 295 acknowledged events was left, though every store had them. To run the command again after the recovery removed all newer blocks too.
- Where only stores' disks were lost, no broker was marked, so the plan that the command needed could not be made.

Even when it worked, it gave up every later block, whose events may all survive. A stop from which events can be exported is a lesser harm than a slip that destroys them, so the command was removed.

To execute the bundle as empty was not built. Later blocks' events would get other offsets than their producers were told, and commits would then pass over events in silence.

## Tests

`TestAClusterGoesOnAfterEveryCopyOfOneBundleIsLost` is an expected failure. `TestAClusterGoesOnIfOneCopyOfItsLastBundleIsLeft` takes the same steps with the bundle kept, and passes. `TestIfEveryCopyOfABundleIsLostThePlanShowsItAndTheRestIsExported` shows the way out.

**Found by** the models that reviewed the third release.

## Closed by eras

A plan can now give up the block and those after it, and brokers set their other bundles aside. The marked test passes unmarked. [Eras](../../decisions/eras.md) has the design.
