# A planted bug was played only on seeds that could hardly catch it

**How it showed.** In a run of all planted bugs, `many-keys-replaced-at-once` passed 701 seeds unseen.

**Cause.** Its entry asked for seeds with `stolen-keys`, whose proposals replace one key at a time. Only `reconfigure` proposes several at once.

**Fix.** It now asks for `reconfigure`, and seed 840 catches it: three brokers wait for a cluster file at once. The product was sound, so the fix costs nothing.

**Test.** `TestPlantedBugs/many-keys-replaced-at-once`, with `-planted 3000`, failed before the change.

**A second case.** `chapter-filed-before-its-checkpoint` no longer compiled, since it named a variable that had moved. It does now, and seed 7 catches it.

**Found by** the model that ran the long checks.
