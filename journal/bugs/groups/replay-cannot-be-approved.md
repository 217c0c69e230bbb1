# A member that only writes a topic could not approve a replay of its archive

**How it showed.** Its approval was refused, since it "may not read the topic". With fewer readers than a quorum, such a group could never be made.

**Cause.** An approval checks a new group's start. It left that to others if it could not describe the topic, but a writer can, and is denied only the next question, of how far the archives go.

**Fix.** It then checks only that the start is not past a lane's end.

**Test.** `TestMembersThatOnlyWriteATopicCanApproveAReplayOfItsArchive` fails without the fix.

**Cost.** None. No attempt failed.

**Found by** an independent tester of reads (a model), on real processes.
