# A recovery never ended if it gave up more than f members' changes of CA

**How it showed.** Two of four members changed their CAs and destroyed the old keys. All brokers then went back to earlier backups. They took a signed plan and stayed stopped, and no command named the cause.

**Cause.** The commands judged a plan by the cluster file's newest CAs, and brokers judge it by those of its last block. `cert renew` had overwritten the only certificates that count there.

**Fix.** `cert renew` keeps a certificate of the former CA as `NAME.crt.former-ID`, where the ID is the start of that CA's key. It is for the same key, so the recovery can finish with it, though the CA's key is gone. `recover plan` and `apply` refuse a plan that leaves fewer than 2f+1 heard members whose present CAs and keys count, and name the others, their files and the way back. A signature under a CA that the plan gives up is refused and not counted.

**Attempts that failed.** The first fix kept one `NAME.crt.former`, so a second change of CA overwrote the certificates of the backups. It also let a member count while its old CA was not retired. But its broker may have a renewed certificate by then, so with two such members the plan was taken, and the cluster split two against two. Asking each broker for its certificate would not be enough, since it takes up a renewed file at any moment, and so do its stores.

**Tests.** The script `recover-lost-ca` goes through the refusal, the recovery and the change made again, with a member that changed twice. `TestAPlanIsRefusedIfLostChangesOfCALeaveNoQuorum` has unfinished changes and unheard brokers. `TestASignatureUnderACAThatThePlanGivesUpIsRefused` has the case of one member.

**Cost.** Members put files back by hand. A plan is refused even if those members have renewed nothing yet, and then only the cluster files need cutting. A hostile broker can hide the cause, by showing the lost proofs as its own.

**With neither the old certificates nor the old key.** More than f such members still had their plan refused. To let brokers take the plan under the newer CAs would not do. Execution would still refuse those members' requests, so 2f+1 admins could never approve the changes again, and the lost approvals cannot be replayed, since requests expire and name their history.

So under version 4 of the rules, a plan that would be refused carries the lost changes' proofs from its author's cluster file, and the recovery's first block puts them in force. Each has the approval of 2f+1 members and the confirmation of f+1 brokers, and none may be one that an earlier recovery gave up. Brokers count the plan's signatures under the CAs that the proofs lead to. They vote only for a first block that has just the plan's changes, so no leader can add one or leave one out. The script `recover-lost-ca-no-former`, `TestARecoverysFirstBlockReinstatesLostChangesOfCA` and `TestNoBlockReinstatesAChangeThatItMayNot` show it, and `recover-lost-ca` now runs under version 3.

A proof holds the whole configuration, so every change that was approved before it comes back too, and the plan says so. To take only the CAs would give one version two contents. Lost revocations do not come back.

**Lost changes of address** did the same, and a tester found that on real processes too. Brokers went back to dialling the old addresses, so no two that had moved could connect, and the cluster stopped just after `apply` had said that it ran. A plan now reinstates the changes if two or more have moved. Where it cannot, all but one of them count as out, and it is refused if that leaves no quorum. The tests are the script `recover-lost-moves` and `TestAPlanThatCannotReinstateLostMovesIsRefusedIfTheyLeaveNoQuorum`.

**What is left.** The way back by hand is still needed under released rules, whose blocks cannot change, and if a lost change replaced a broker's key, since the first block is decided under the old keys. If more than f members then have nothing of their old CAs, only `recover export` remains.

**Found by** a tester, a model that did not write the code, on real processes.

## Closed by eras

An opening keeps the newest keys and addresses, so the way back by hand is gone. [Eras](../../decisions/eras.md) has the design.
