# A change of keys that only a liar has executed holds up a recovery

This bug is open, and it is the product's. It has no test. Nothing was lost, and no answer was wrong.

## How it showed

Simulator seed 700826 at 0c8e3c5e makes no progress after a disaster. It has four brokers. Block 27 gives broker 3 a new key and address, and only broker 2, a liar, has executed it. The liar shows the proof of that change, and sends nothing on the order channel. Broker 1 loses its disk, so the cluster needs a recovery.

## The cause

Planning and exporting disagree about when a change counts.

- `survey.Gather` follows any valid proof, and brokers pass on all that they have seen. So the plan looks for broker 3 at its new address, and takes its account only under the new key.
- Broker 3 starts with that key only from a cluster file that lists it. An export takes f+1 brokers to show the change, and `linkAfter` shows it only once its block is synced, because of [an earlier bug](../proofs/early-proof-stall.md). No honest broker has that block as decided. A client's `cluster.toml.newest` comes from an export too.

So broker 3 cannot be heard. A plan without it needs the liar's seal, and in a trial that plan stalled. A plan without both has no quorum. It does not help to leave out the liar with `--without`, since the others have seen the proof. The plan's file has the proof, but no command makes a cluster file of it.

## What to do meanwhile

The stop ends if the hostile member's operator runs an honest broker on its folder, by reasoning. Otherwise these steps brought the brokers back in a trial on the same seed:

1. Cut the hostile broker off from all brokers and admins.
2. Restart the other brokers together, so that they forget the proof. The one that is to move keeps its old key and address, so this is no way out if that key is lost, and unsafe if it was stolen.
3. Recover with `--without` the hostile member, from a cluster file that lacks the change. The era carries the locked block, and so keeps the change.
4. Export the cluster file, and start the moved broker from it with its new key.

All three brokers then voted, and their relays opened streams. But the seed still failed `progress`, since a client that had been left running got too few answers. The likely cause, which was not confirmed, is that it knew the new key, while the era was certified with the old one. [The guarantees](../../../docs/guarantees.md) say that such a client may need a new export. Restarting clients with one was not tried, and none of this was tried on real processes.

## What a fix needs

An admin needs a way to write a cluster file from the chain that a plan has gathered. In a trial that handed that chain to broker 3's operator, the next plan heard all four brokers, the one after it left out the liar, and the seed passed every check 5.2 s after the last fault. An ordinary export must still wait for f+1, since a broker that drops its old key early may be needed to decide the change. The simulator's operator should then take that step, and a scripted test should cover it.

**Found by** the simulator, run by a model.
