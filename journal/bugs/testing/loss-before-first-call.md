# The lab forgot a loss that came before the tenure's first call

**How it showed.** On starved processors, one run of `worst-day.toml` was failed for an event that was delivered twice, though "that owner was told of no move". Healthy workers lost 1,131 lanes in that run, and a lane that is taken may repeat events.

**Cause.** The lab began its record of a tenure in the first handler call, and dropped a loss for which it had no record. A call that has been started can wait for a processor until its lane is gone. I found that by reading. The run's records were not kept, so it is not proven to be what happened there.

**Fix.** The last loss of each lane is kept, and marks a tenure of the same epoch that is recorded later.

**Test.** `TestALossCountsThoughItsTenuresFirstCallIsNotedLater` failed before.

**Found by** the model that ran [the worst day at full load](../groups/collapse-after-a-backlog.md#at-full-load-on-19-cores).
