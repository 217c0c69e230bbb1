# A lock that an undone recovery decided gave a false proof, and framed honest brokers

Both bugs broke the promise that no false proof passes `verify` and that no f members can frame an honest broker.

## How they showed

Both come of one history, under version 4 of the rules, with honest brokers and right clocks.

1. One broker alone locks a block at some height, and the others decide another block there.
2. A recovery goes on from the lone broker's disk, and decides the lock. Its own first block is the next.
3. A second recovery goes on from the others' newer disks, which hold the other block.

**The false proof.** A `tallylog prove event` that had waited through the outage got its answer between the lock and the first recovery's first block, while the brokers' links were stalled. After the second recovery `verify` accepted that proof with a new export, though the log had another event at its offset. That happened in 5 of 9 runs, and in none of 11 in which the proof was made after the first block.

**The framing.** One member's reader had a ping in the lock, and kept the other block's roots. After the first recovery it sent the ping again, and got the lock's roots. After the second, from disks that were two or more blocks further on, it handed both in. `verify` said of all four brokers that they had signed a false root, and `status` marked them all `LIED`. That happened in 3 of 3 runs in which the two blocks differed. It takes a reader that is written for the purpose, but no stall or race in the recovery.

## The cause

A lock that a recovery decides comes before the block that names the recovery. So the lock's root names the old history for good, and answers about its events do until that block. The block that it replaced has the same name and height. `dispute.Stands` and `evidence.Stands` allowed for that [in the two blocks below a listed recovery](framed-after-recovery.md#statements-that-name-one-history-and-are-of-two). But the second recovery knows nothing of the first, so no list has it, and the lock may lie at any depth below the second.

## `decided` widened the false proof

Commit `cb5ab8ac` let a recovery record, as `decided`, the height up to which the old terms decided its blocks, and let proofs up to that height stand. That made this bug wider. The votes show that the kept block is the old terms' own, but not that a proof speaks of that block.

| The newer disks end | Before `decided` | With `decided` |
|---|---|---|
| At the lock's height | The false proof was refused, in 2 of 2 runs | It passed, in 2 of 3 |
| Two or more blocks further on | It passed, in 1 of 2 | It passed |

So to revert the commit would have narrowed the bug and not closed it. The framing was older than `decided` and the same with it, since evidence does not go by `decided`.

## The fix

Neither part changes execution, a message or anything on disk.

**A broker attests a block only once it has executed two more.** A recovery decides at most `control.Redecided` old locks ahead of its own first block. So two blocks above any such lock the recovery is listed, and the answer names it. If a second recovery undoes that one, `GaveUp` refuses the proof, because the kept history does not pass through the term that it names. A proof that names the old history is then always of a block that the old terms decided, which is what `decided` assumes.

The wait needs no record of which terms decided a block, so it holds after a restart or a jump to a checkpoint too. It goes by the blocks that the answer speaks of, since the asker chooses the query's height. So the proof of an old event does not wait, and neither does an outline. Until then the broker sends the empty reply of one that is behind, and the client asks again.

**A recovery ends all evidence of false roots from before it.** Roots cannot be mended by a wait, since execution fixes the history that they name. But a root can be judged as a head is, whatever its height: it proves no lie once a recovery has ended its history. Two honest roots of one name and height differ only if a recovery has ended that history, and whichever recovery is kept in the end is listed.

## Tests

`TestAProofOfALockThatAnUndoneRecoveryDecidedFalls`, `TestNoHonestBrokerIsCalledALiarForALockThatAnUndoneRecoveryDecided` and `TestABlockIsAttestedOnlyOnceTwoMoreAreExecuted` each failed without the fix. The first has newer disks that end at the lock's height, and ones that go further.

## Cost

The proof of a new event or commit waits for two more blocks, which an idle cluster makes too. A true liar's false roots prove nothing after a recovery. To keep that evidence, a broker would have to sign no root of a lock that a recovery's terms decided. That means carrying the deciding term through ordering, replay and execution, and leaves clients without results for that block.

## What is left

Until a recovery's first block is executed nothing lists it. The roots of the two blocks mark honest brokers for that long, and for good to a verifier with an older cluster file. They are just what a true lie leaves, so only to sign no such root would cure that. `TestNoHonestBrokerIsCalledALiarWhileARecoveryStallsAfterALock` is marked as a known bug.

Under version 3 of the rules no answer names a recovery, so the wait does not help, and the third release does not wait. Such a proof of the lock equals a sound one in its name, height and date, and the only cure is to refuse every proof from before the vote for version 4. `TestAProofOfALockThatAnUndoneRecoveryDecidedUnderTheThirdRulesFalls` is marked as a known bug.

[Consumers](undone-lock-delivered.md) and [producers](replaced-result.md) that took something from the lock have fixes of their own.

**Found by** a tester, a model that did not write the code, on real processes.

## Closed by eras

A carried block's root and attestations are signed in the new era, so they frame nobody, and its cut marks the block as doubted for any later era. Brokers no longer wait two blocks before they attest one. See [the signed chain](../../decisions/signed-chain.md).
