# One wholly lost bundle forced a new cluster

## How it showed

A block is decided, and then every disk that held one of its bundles is lost. A broker that survives has the block but not the bundle. The admins signed and applied a recovery, yet a minute later no producer could open. The only way on was to export the events and found a new cluster, which had none of the groups' offsets.

## The cause

A recovery starts from the last block that is proven. No broker can execute that block without its bundle, so none executes anything after it. It takes the loss of 2f+1 disks, or lies from their brokers.

## The fix

`tallylog recover rewind` takes a plan whose last block nobody has executed, and removes from a stopped broker's vote log all above the highest block that any broker says it has executed. It marks the folder, which is then just like a backup from that moment. An ordinary recovery follows, with its warning of loss, its 2f+1 signatures, and `ErrHistoryLost` for running clients that saw the lost blocks. Groups, ledgers and configuration stay as of that block. No rule or format changes.

The command refuses a plan that did not hear this broker, a block below its checkpoint, and a plan made so early that the folder can execute more.

To execute the bundle as empty was not built. Later blocks' events would get other offsets than their producers were told, and commits would then pass over events in silence.

## Tests

`TestAClusterGoesOnAfterEveryCopyOfOneBundleIsLost` rewinds before and after a useless plan has been applied. `TestAClusterWithStoresGoesOnAfterEveryCopyOfOneBundleIsLost` does so with stores. `TestNoBlockThatCanBeExecutedIsGivenUp` and `TestARewindThatThePowerCutsCanBeDoneAgain` test the guards, and the script `recover-rewind` runs it all on real processes.

## The cost, and what is left

Every block after the lost bundle's is given up too, even if its own bundles survive. Every member must stop its broker at once. The check for an early plan reads no store's folder, so with stores it sees only as far as the next bundle. A hostile broker that kept the blocks can hand them out again, since they prove themselves, and must then be cut off. That was not run.

**Found by** the models that reviewed the third release.
