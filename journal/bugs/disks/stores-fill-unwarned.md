# Stores filled with no warning

**How it showed.** Two members' stores filled and stopped all appends. Until that second `status --check` passed, and `disk_full_in_seconds` was infinite.

**Cause.** The forecast looked only at the broker's own disk.

**Fix.** It is the sooner of that disk's and that of the member's listed, connected stores together. Streams leave a full store, so the member takes events until the last has filled.

**Test.** `TestAMembersStoresAreSaidToFillTogether`. On real processes the warning came before any disk was full.

**Cost.** None. No attempt failed.

**Found by** an independent tester of the operator's tools (a model), on real processes.
