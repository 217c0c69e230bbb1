# An export during a stall listed no recovery

**How it showed.** A cluster had voted for version 4 of the rules, and then been recovered. `cluster export` ran while two of four brokers were paused for 3 s. It exited with 0 and listed no recovery, so a lost event's proof verified against the new file.

**Cause.** A cluster file proves no vote for rules. With no ordered read, the client took the founding rules to be in force, and wrote the form that earlier releases can read. Only such a read showed `unlisted_recovery` too, so the export copied that from its own file, be it true or false.

**Fix.** With no ordered read, an export goes by the rules and the unlisted recovery that f+1 brokers give in their statuses. If its own file has a later unlisted one, it waits for a quorum, as it does for a listed one.

**What else was weighed.** To fail without a quorum would keep the file from a member whose broker needs it in order to start.

**Test.** The script `export-unordered`.

**Cost.** An export without a quorum takes up to 2 s longer. It tells only what f+1 of the brokers that answer know, so one from restored disks may lack a recovery that those disks never saw.

**Found by** a tester, a model that did not write the code, on real processes.
