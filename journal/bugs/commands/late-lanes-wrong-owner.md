# `group describe --late` named the wrong owner

**How it showed.** With three workers of which two hung, late lanes had another worker's id, or 0.

**Cause.** A lane kept a pointer into the list of workers, from which those that were on time were then removed.

**Fix.** It keeps a copy of the id.

**Test.** `TestLateLanesKeepTheirOwners`.

**Cost.** None.

**Found by** an independent tester (a model), on real processes.
