# An overloaded lab reported events as lost

**Open, and probably the checker's fault. That is not proved.**

**How it showed.** At `ad38a384`, four members and 3,000 workers ran on a machine with a load average of 270. The lab reported over twenty breaches of `nothing-lost`. In the four lanes that were looked at, one process had read the backlog whole, up to the end that an ordered request gave it. Another held acknowledgements of one to four later offsets.

**Likely cause.** The lab takes it that every producer has stopped by the time that the backlog is read. These processes were seconds late, so events could be appended and acknowledged after that read began. The records have no times of acknowledgements, so they cannot show it.

**What a fix needs.** Readers of a backlog should wait until every producer has closed, as servers already wait for those readers.

**Found by** a model that was measuring idle workers.
