# A recovery under clocks that were ahead outranked a later one

**How it showed.** One plan was made while most brokers' clocks were a day ahead, and a second from the same backups an hour later, under right clocks. The second had the lower term. Terms order recoveries, so its ids and epochs would be below those of the lost history, and clients and `verify` would take that history for the later one.

**Cause.** Where no disk has a trace of an earlier recovery, [only the date](../../decisions/recovery.md#the-term-alone-was-a-constant-too) puts a plan past it. The manual asked admins to check that date, and nothing else did.

**Fix.** `recover sign` refuses a plan that is dated more than 30 s ahead of its own machine's clock. A plan takes 2f+1 signers, so the clocks of f+1 honest admins must now be wrong as well.

**Test.** `TestNoAdminSignsAPlanFromTheFuture`.

**Cost.** An admin whose clock is behind must set it before signing. Brokers whose clocks are ahead must have them set, or the admins must wait for the plan's date.

**What is left.** If the signers' clocks are as far ahead, and the disks of that history are then lost, nothing knows of its term. `TestALaterRecoveryFromTheSameBackupsUsesLaterTermsThoughAllClocksWereAhead` is marked as a known bug.

**Found by** a tester, a model that did not write the code, as a suspicion that a test then bore out.

## Closed by eras

Each admin records the serial that it signed. See `TestALaterRecoveryFromTheSameBackupsHasAHigherSerialThoughAllClocksWereAhead`. [Eras](../../decisions/eras.md) has the design.
