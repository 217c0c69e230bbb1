# Plans that no broker would take

## How it showed

If the last block had replaced a key, an admin with the exported cluster file made a plan for block 0. And if one broker alone had locked the first block of a recovery, while the rest restarted and took the old history from its holders, every later plan named that broker's height and the rest refused it.

## The cause

The keys before the last change were known only to an admin whose file was older than it. And a lock of a later recovery always outranked blocks of an earlier one.

## The fix

A plan follows the changes of keys from the first configuration too, to find the former keys.

A plan leaves out a broker with such a lock, and says so, once 2f+1 others prove blocks above it in the old terms. An honest broker that holds the lock never goes on so. A decided block has 2f+1 locks, so this one was not decided, unless its voters have lost their disks again. The locker comes back by a checkpoint of the new history. Neither fix needs the vote.

## Tests

`TestAdminsWithTheFirstAndTheNewestClusterFileSignOneStatement` and `TestAPlanThatHearsEveryBrokerEndsTheStallOfALoneNewLock`. No test follows the locker's return.

## Cost

In these two cases, admins who sign one plan must all have this release. Speed was not measured.

## A second try at breaking it

A fresh reading of the choice of keys and the leaving out of a lone lock found no fault. The test of the bug is as it was before the fix.

**Found by** the models that reviewed the third release.
