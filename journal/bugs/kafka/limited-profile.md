# A gateway with a limited certificate served its readers nothing

An independent tester (a model) found it.

**How it showed.** A certificate had one topic and all groups. Once members made a group of that topic and another, kcat got 0 of 97 events in 45 s, and nothing was logged.

**The cause.** Before it serves a reader, the gateway asks where each group of the topic stops. It counted this group as one in which it might work, and was denied the description. It took the failure for a question still under way, and put it again without a pause.

**The fix.** A group counts only if the certificate has all its topics, and a denial is passed over. Any other failure is logged, and is not tried again for half a second.

**Test.** `TestAGroupWithATopicThatTheGatewayLacksHoldsUpNoReader` failed before.
