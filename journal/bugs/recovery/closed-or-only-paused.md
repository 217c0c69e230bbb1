# Two commands were wrong about a closed cluster

**How it showed.** After a recovery under the seventh rules, `topic describe` said that sends wait since the cluster is closed, while it took them. Under the eighth, a participant's `cert reading-keys` was refused until the reopening, which the manual has members approve only after that command. No release had either.

**Cause.** The first took paused retention for a closed cluster. The second reads a topic's earlier events once it has published its keys, and only voters' admins may read in a closed cluster.

**Fix.** The first goes by the era's own flag. The second succeeds, and says that it must be run again after the reopening.

**Tests.** The script `recover-under-seventh-rules` has the first. The second was checked only with its finder's script.

**Cost.** None.

**Found by** a model that tested the operator's tools and wrote none of the code, on real processes.
