# A backlog of large events stood still while small ones went on

**How it showed.** A worker had 128 lanes, with some 350 events of 0.3 to 1 MB among them, while 500 small events a second went on. Nothing else was wrong. For 16 s and more it got almost none of them, and it dropped one honest source after another for not sending the large event that it had announced. A group of three topics had not caught up after 60 s. With no new events, such a backlog took 2 s. Release 00f8e015 does the same.

**A wrong guess.** It first showed with several topics, and one topic of the same lanes drained, so the merge's loans were suspected. But that topic had only a third of the bytes and strands. A dump of the worker showed no slot in use.

**Cause.** Beside new events, old ones start at 8 MiB/s. A source learns that an event is too large for its credit only by reading it, and the member pays for that read. The lanes that were then lent room went to the back of the line, behind a hundred such reads, which take ten seconds. A loan lasts two. The next source began the same round again.

**Fix.** A lane that has been given the credit that it asked for a large event is read first. Each such read follows one that waited its turn, so no lane starves, and only the consumer's own lanes change places.

| | Before | After |
|---|---|---|
| Large events in the simulator's first 10 s | 0 | 30 |
| One topic, until its last large event, on real processes | 23 s | 15 s |
| Two topics | Over 31 s | 16 s |

The last two rows are of one run each, on four shared cores, with backlogs that differ by a tenth.

**It still paid twice.** With 512 lanes and 20 MB/s, of which nearly all was in events of 1 MB, a group that started 15 s late lost ground for a minute on idle machines. The reads that told it each event's size used up its member's share.

An owner of a voted group now pays nothing for that read. The feed notes for each grant how far it has gone, whatever the owner's connections, so each needed event is free only once and in rising order. A hostile owner thus gains at most one read of its own backlog. On real processes the group was then level in 10 s, where the build before took 55, each in one run on crowded cores.

Each large event is still read twice. To keep it until the loan comes would fill a worker's room with events that it has not chosen to take next, and a read of the size alone needs a new call at every store. Neither was built.

**Tests.** `TestABacklogOfLargeEventsMovesWhileSmallOnesGoOn`, `TestABacklogOfLargeEventsGetsMostOfTheLeastRate` and `TestAnOwnerLearnsTheSizeOfEachLargeEventFreeOnlyOnce`.

**Found by** an independent tester of groups over several topics (a model), on real processes.
