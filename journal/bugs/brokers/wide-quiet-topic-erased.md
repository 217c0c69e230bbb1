# A busy topic's checkpoints erased a quiet topic with many lanes

**How it showed.** A topic of 4,096 lanes and 16 MiB got two tiny events a second. Beside a busy topic, it lost all of its first 10,000 events in 47 s.

**Cause.** Each step of a topic lists every lane that ever had an event, which counted for 393 KB here. The busy topic caused a checkpoint each second, and each ended a step of the quiet one.

**Fix.** Under the sixth rules, a list that is larger than the rest of its step is kept beside the size, like [a ledger that no event has matched](../groups/reader-erases-topic.md).

**Test.** `TestAWideQuietTopicLosesNothingToABusyOnesCheckpoints` fails without the fix.

**Cost.** Such a topic takes far more than its size while the disks have room.

**On short disks.** The lists are really on disk, so the sixth rules counted them again there, as they did [the hashes of shared sends](shared-batch-charge.md). Under the seventh, [their writer waits instead](../../decisions/short-disks.md), and `TestAQuietTopicLosesNothingToABusyOneThoughDisksAreShort` passes.

**Still open.** Such a writer can wait until the lists expire, on disks with no room for them. `TestABusyTopicsCheckpointsKeepNoQuietOnesWriterWaiting` is marked for that. The cure is a format in which a step lists only the lanes that grew, which changes seals, repairs and archives, and has not been tried.

**Found by** an independent tester of the core (a model), on real processes.
