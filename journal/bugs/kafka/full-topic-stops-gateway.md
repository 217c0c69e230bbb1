# One user's records for a full topic stopped every user of a gateway

An independent tester of clients (a model) found it on real processes.

**How it showed.** One user sent records with `acks=0` to a topic that was full. Another user's sends to another topic then timed out, even after the first had gone.

**The cause.** The gateway holds such records until they are stored, and all users and topics shared one bound on memory. Requests that waited for it also kept the 16 turns at decoding.

**The fix.** A user's topic may hold only as much as stays free, and a user four times that. A request that must wait gives up its turn and its events, and is decoded again. Large requests that are being read are shared among users likewise.

**An option that lost, on paper.** Dropping such records after a time would lose what an outage now only delays.

**Tests.** `TestOneUsersWaitingRecordsWithoutAcknowledgementStopNoOtherUser` failed before, and the finder's script passes. `TestNoTopicOrUserTakesAllOfTheBudget` checks the shares.

**Cost.** One topic alone has 256 MiB under way, where it had 512.
