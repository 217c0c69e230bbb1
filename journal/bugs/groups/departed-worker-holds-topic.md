# On short disks, a worker that has left keeps its topic's appends waiting

**How it showed.** A member's worker committed 400 events one by one with long rejections, on short disks, and left. Two minutes later the group had no worker, and another member's send still waited.

**Cause.** [Under the seventh rules](../../decisions/short-disks.md), a topic is held back while a member of one of its groups is overspent and no worker of another member has joined. Only new events pay the account off, and those are what waits. So one hostile member of a voted group can stop the topic whenever the honest members run no worker, as between the runs of a nightly job.

**What still holds.** No event is lost. Appends resume once another member's worker joins or the disks have room, and by reading once the commits expire.

**It is open.** Neither of these was tried.

| Option | Its cost |
|---|---|
| Hold only while the overspent member has a worker | It can stay, or join anew for each small commit, which nothing would then bound |
| Refuse its small commits if the group lists any other member | An honest member that works alone could not commit a trickle of events |

**Test.** `TestAHostileWorkerThatHasLeftKeepsNoOtherMembersSendsWaiting` is marked.
