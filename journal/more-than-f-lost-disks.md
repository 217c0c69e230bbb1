# More than f lost disks

Three empty disks of seven stopped the cluster for good. Marked brokers are right not to vote, so the way back had to be a decision of the members, and one that cannot be misused.

## What the statement must say

My first sketch named only a height, above which marked brokers may vote. Going through it as a liar would showed four holes, and each now has a test that fails without its fix.

| Hole | Fix | Without it |
|---|---|---|
| The lost brokers decided and acknowledged a block, and the whole ones only locked it. Marked brokers show no lock, so a quorum of CHANGEs can miss it | The statement carries the latest lock, and all adopt it | A fork in the test, and at seed 224 of the simulator |
| Marked brokers vote again in rounds that they have forgotten | They skip 2²⁰ terms, by ordinary complaints | The simulator fails at seed 50 |
| Blocks that were given up still prove themselves | Earlier terms are ignored | A broker went on from block 51 to block 60 of the old history |
| A broker that missed the plan crosses that height later | Peers show it the votes of the first new block | A fork at height 53 |

I weighed, and did not build, two other ways:

- **Ordering the statement in a block.** That changes what a valid block is, and a stopped cluster cannot vote for new rules. Keeping recovery outside blocks made it work for clusters of the first rules with no branch.
- **Storing the statement, so that it survives a restart.** A stored statement can be restored from a backup along with an old vote log, which is the very fault. It names the nonces of the brokers' present runs instead, and
  lives in memory. The price is a new plan if brokers restart before it is applied.

The votes of the first new block were in memory too at first. [They are now on disk](what-a-recovery-plan-missed.md).

## Checkpoints with too few holders

An empty disk needs f+1 offers of one checkpoint, and with three of four disks lost there is one. I did not want admins to vouch for a hash that nobody can check. They need not: the last blocks hold 2f+1 signed
reports, each with its broker's latest checkpoint, so the lost brokers' word survives. The export uses the same reports, which is why one whole folder can prove its own events.

## What it cannot do

If every copy of an ordered bundle is lost, its block cannot be executed. Skipping it would change execution, and cutting the history before it would mean rolling back whole brokers. The plan says when no broker has executed the last block, and the export is the way out.

## Measured

Seven real brokers took 60,000 events from one producer, and lost three disks after about 20,000. I ran that with the three wiped, with them restored from marked backups, with a fourth broker down as well, and on a cluster founded by the released build.
Each time `recover apply` returned in 0.08 to 0.12 s, the producer finished without a restart, every acknowledged event was at its offset, and the export of three folders matched `consume --json` line for line.

The simulator passed with the lock left out, at first. Wiping disks at a random moment, or just after a decision, almost never leaves a block known only to the lost ones. It now withholds ACCEPTs from the survivors first.
