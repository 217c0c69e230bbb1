# A reader's own group could erase a topic

No release had this bug.

**How it showed.** A topic of 2 MiB had 1,000 events of one byte. A member that could only read it made a group of its own, rejected each event with the longest reason, deleted the group, and began again. Within eight passes, retention had removed every event.

**Cause.** A ledger counts toward its topic's size. A group that was voted for passes each event once, but an own group can be made again with no vote.

**Fix.** Each topic tracks how far the records of own groups are ahead of all its other history. Past a quarter of its size, and 1 MiB, their joins and commits are refused. So they can shorten what a busy topic keeps by a little over half, and a quiet one's by about a quarter.

| Option | Why it was not chosen, by reasoning |
|---|---|
| Count those records against no topic | They would fill the disks instead |
| Keep no ledger for own groups | Their rejected events could not be found |
| Charge replays to the member's surplus of 1 MiB in ten minutes | An honest backlog on 512 lanes would get about 20 commits |
| Require the right to write | An analytics job often lacks it |

**What was left,** until [the sixth rules replaced this](reader-erases-topic.md). The part is common to all members, so one can hold up the others' own groups on a quiet topic, though no voted group. Each checkpoint's own files count as other history, which gives back some kilobytes a minute.

**Test.** `TestAnOwnGroupsLedgerCannotPushOutItsTopicsEvents` failed before.

**Found by** a model that did not write the code, by reading.
