# Clients and stores kept a lost configuration

## How it showed

A recovery gave up a version of the configuration, and the members voted in another of the same number. A client went on encrypting for the lost one's readers. Stores missed a revocation, and then stopped at the next change.

## The cause

A process's configuration only ever moved forward, and was named by its version alone.

## The fix

- An ordered answer that contradicts the version held replaces it.
- Once a cluster has had a recovery, a client takes each ordered read as it is, unless it has learnt something else since it asked. It reads again after each recovery, and after each proof of changed keys, which may be from the lost history. Brokers and relays do so through their own clients.
- A producer that had read a lost version stops with `ErrHistoryLost`, before its session is [taken up again](lost-batch-replayed.md).
- A client that cannot open an event after a recovery first reads the configuration again, and forgets the readers that it had looked up.
- Clients and brokers refuse the proof of a change of keys whose version the recovery did not keep, unless an approval in it is dated after the recovery.
- A store takes its voter's configuration, even an earlier one, once that voter has caught up.

Three parts need version 4 of the rules: refusing such a proof, holding back a producer's batches, and noticing a lost version when later ones have passed its number.

## Tests

`TestAProducerFollowsTheVersionThatReplacedALostOne`, `TestStoresFollowTheConfigurationThatARecoveryKept`, `TestOnlyAChangeOfKeysThatARecoveryGaveUpIsNotFollowed`, `TestAReaderThatForgetsALostVersionOpensItsNamesakesEvents` and `TestAClientLeavesAConfigurationThatARecoveryGaveUp`.

## Cost

In a cluster that has had a recovery, each new client makes one more ordered read. Speed was not measured.

## A second try at breaking it

A fresh reading of how clients and stores go back to the kept configuration found no fault. The test of the bug is as it was before the fix.

**Found by** the models that reviewed the third release.
