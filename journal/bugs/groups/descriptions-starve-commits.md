# A participant's descriptions were slow, and kept out its commits

**How it showed.** A participant that was allowed 50 requests a second got six descriptions of a topic, and 110 of 300 calls failed. With 60 of them waiting, its healthy workers lost their lanes for stalling.

**Causes.** A description counted by the weight of the largest answer, which is nine requests. Light and heavy requests have separate allowances, but shared one queue of 16 at each broker.

**Fixes.** Each kind has its own queue. Under version 6 of the rules, a description of a topic or group counts as one request. It still takes its whole weight of the participants' part of a block.

**Tests.** `TestAParticipantsHeavyRequestsLeaveRoomInThePoolForItsCommits`, which failed before, and `TestADescriptionCountsOnceAgainstAParticipantsAllowance`. Both of the tester's scripts pass. Its 300 calls at once took 17 s, since those beyond the queue are sent again only each second.

**Cost.** A participant can have twice as many requests waiting at a broker.

**Found by** an independent tester of clients' records (a model), on real processes.
