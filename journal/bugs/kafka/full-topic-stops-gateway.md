# One user's records for a full topic stop every user of a gateway

This bug is open, and no fix was tried.

**How it showed.** One user sent records with `acks=0` to a topic that was full. Another user's sends to another topic then timed out, even after the first had gone, while `produce` still worked without the gateway.

**Cause.** The gateway holds such records until they are stored, and all users and topics share one `heldMemory` of 512 MiB.

**Test.** `TestOneUsersWaitingRecordsWithoutAcknowledgementStopNoOtherUser` is marked. It fills no disk, and makes one user's appends wait by cutting that user's client off from the brokers.

**Found by** an independent tester of clients (a model), on real processes.
