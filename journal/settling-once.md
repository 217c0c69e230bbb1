# Settling once, and testing that

## Separate databases

A bank stages payments, and later applies those that the commit ledger credits to it. Two things had to be chosen.

**Which commits are mine?** By member name, a mistyped flag loses or doubles money. By worker id, the ids must be stored before the first commit. But an epoch of a lane has exactly
one owner, so a payment is staged under (lane, epoch, offset), and a commit applies the rows of its own epoch and drops the other copies. It needs no setting.

**Where do I resume in the ledger?** A saved height falls below the floor when a group is idle, and looks like lost history. So nothing is saved: each pass starts at the time of the
oldest staged event. Behind a long backlog that reads some commits again.

## Does the test test anything?

It makes 24 rounds of kills and freezes, of producers and workers, in about 8 s. I broke each recipe in turn:

| Planted bug | Payments made | Applied |
|---|---|---|
| Shared books ignore the stored offset | 741 | 847 |
| Separate books ignore the commit's epoch | 624 | 697 |
| The producer ignores its cursor | 871 | 6,241 |

With shared books the offset alone keeps the sums right, so the epoch check has a test of its own.

## Taking a lane away in a test

No admin can take a lane, and a request that could would be a weapon. A test cluster holds every key, so `TakeLane` signs a release as the lane's owner, and the product needs no back door.
The assignor often hands the lane straight back in a new epoch, so `Disconnect` exists too, for a worker that runs on while others have its lanes.
