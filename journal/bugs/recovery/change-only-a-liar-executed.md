# A change of keys that only a liar had executed held up a recovery

Nothing was lost, and no answer was wrong.

## How it showed

Simulator seed 700826 at 0c8e3c5e makes no progress after a disaster. It has four brokers. Block 27 gives broker 3 a new key and address, and only broker 2, a liar, has executed it. The liar shows the proof of that change, and sends nothing on the order channel. Broker 1 loses its disk, so the cluster needs a recovery.

## The cause

Planning and exporting disagree about when a change counts.

- `survey.Gather` follows any valid proof, and brokers pass on all that they have seen. So the plan looks for broker 3 at its new address, and takes its account only under the new key.
- Broker 3 starts with that key only from a cluster file that lists it. An export takes f+1 brokers to show the change, and `linkAfter` shows it only once its block is synced, because of [an earlier bug](../proofs/early-proof-stall.md). No honest broker has that block as decided. A client's `cluster.toml.newest` comes from an export too.

So broker 3 could not be heard. A plan without it needs the liar's seal, and in a trial that plan stalled. A plan without both has no quorum. It does not help to leave out the liar with `--without`, since the others have seen the proof. The plan's file had the proof, but no command made a cluster file of it.

## The fix

`tallylog recover cluster-file` gathers the chain as a plan does, and writes it as a cluster file. The moved broker starts from that with its new key, and the next plan hears it. The old key is not needed. `recover plan` names the command beside each unheard broker whose keys or address differ from those in the admin's file. An ordinary export still waits for f+1, since a broker that drops its old key early may be needed to decide the change.

| Option | Why it was not chosen |
|---|---|
| Have all brokers forget the proof, and recover under the old key | It brought the brokers back in a trial, but a running client stayed stuck. It is no way out if that key is lost, and unsafe if it was stolen |
| Make the cluster file from a plan's file | By reasoning: with four brokers, a liar that gives no account leaves two heard, and so there is no plan |
| Have brokers decide the block from the ACCEPTs in its proof | By reasoning: after a restore from backups nobody has that block, and proofs under the fourth rules have no ACCEPTs |
| Refuse the command unless the accounts show that a recovery is needed | By reasoning: the unheard broker may be the only marked one |

So the command cannot tell whether the cluster needs a recovery, and its help and the manual say when to use it.

## If the command is used needlessly

If a broker was started from that file before the change was decided, the block lacked its vote, and silent liars stalled the cluster. A broker that has locked the block now decides it from the ACCEPTs in the proof, and f+1 honest ones have. `TestAProofOfNewKeysDecidesTheirBlockWithoutTheOldOnes` shows it. It costs nothing. A proof under the fourth rules has no ACCEPTs, so the fault stays there.

## Tests

`TestARecoveryGoesThroughAChangeOfKeysThatOnlyALiarExecuted` scripts the seed's faults under load. It failed `progress` until the simulator's admins took the new step, which they do whenever they have gathered keys that no export has, and an honest broker is marked or sealed. The script `unexecuted-keys` runs the command on real processes, where one broker has the proof, none has its block, and too few are heard for a plan.

**Found by** the simulator, run by a model.
