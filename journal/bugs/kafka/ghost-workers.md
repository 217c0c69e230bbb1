# One Java consumer became two workers, and the ghost's lanes stood still

An independent tester (a model) found it, and suspected the static member from the code.

**How it showed.** After a gateway's restart, 10 consumers were 11 workers for 46 s, and events waited for up to 38 s.

**The cause.** Java had a commit and a heartbeat under way with its old id. It joined at the first refusal, and at the second it dropped that join and made another. The gateway started a worker for each, and kept the first for its whole session. A static member likewise left its worker behind when it unsubscribed or stopped polling, since it never says that it leaves.

**The fix.** A new member's join ends the consumer that its connection last carried, if that has never asked for its lanes. A static member that has sent a heartbeat since it joined also ends once it has been silent for a heartbeat's interval and the lesser of `stall_age` and `handoff_deadline`. By then the group would take its busy lanes anyway. The tester's script now finds no ghost in eight restarts.

**The option that lost.** Kafka's `MEMBER_ID_REQUIRED` covers only newer clients, and costs each join a round trip. The same deadline was first set for any consumer that had yet to ask for its lanes. Another tester (a model) showed that a Java program which polls every 10 s then never got in, since it reads each answer only at its next poll. So that was undone.

**Tests.** `TestAJoinThatItsClientHasDroppedLeavesNoWorker` and `TestAStaticMemberMayTakeLongOverItsJoinButEndsSoonAfterItsHeartbeats` show it. The second replaces a test that also required the undone deadline. The static member was shown only there, and not with Java itself.

**Cost.** A static member that freezes for about 8 s must join again, whatever its `session.timeout.ms`.
