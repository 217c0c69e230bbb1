# Two groups whose consumers share a client id harm each other

An independent tester of recent changes (a model) found both of these on real processes. The fifth release has neither. They are open, and no fix was built.

**A rejection stops the other group.** An event that the members rejected for one group gave the other `TOPIC_AUTHORIZATION_FAILED`, with four clients. A fetch names no group, so the gateway applies the rejections of all its caller's groups. Serving the event could hand it to [the group that rejected it](seek-back-to-rejected.md). `TestARejectionStopsNoOtherGroupOfItsClientID` is marked.

**The group that is behind gets records again.** With no fault, 1,000 to 2,100 of 7,006 came twice. The other group's fetches look like [a leap](shared-client-id.md), which costs a commit. `TestAGroupThatIsAheadCostsNoOtherGroupOfItsClientIDACommit` is marked.
