# A recovery from a backup could bring the cluster back empty

**How it showed.** Every disk was lost, and one broker was started on a backup. While it checked that, `status` showed it as down and advised `recover plan`. The plan went on from block 0, with a warning, and the cluster came back with no events.

**Cause.** A quorum of empty brokers is enough for a plan, and a broker answers nobody until it has checked a copy.

**Fix.** `recover plan` refuses a plan that keeps no block while any broker is unheard, unless `--without` names it.

**What is left.** If another broker has an older backup, the plan goes on from that. It says that acknowledged events may be lost, and names the broker that was not heard. To refuse that too would make every recovery beside a dead broker need `--without`.

**Test.** The script `recover-backup-unheard`.

**Cost.** None.

**Found by** a model that tested the operator's tools and wrote none of the code, on real processes.
