# Running clients never learnt of a recovery that gave up an expulsion or a key

**How it showed.** After 9 of 18 such recoveries on four cores, running clients waited for ever, and were not told of their lost events. A delay of 20 ms in `startWithLostFile` hid the same fault in two tests.

**Cause.** A broker kept the first quorum of votes for an opening. A client that had seen the lost change could not count one of those, and so had no quorum.

**Fix.** Every voter that enters an era signs the same vote, even if the plan left it out. Brokers send each other the certificate whenever it has gained a vote, and keep the fullest. A late vote adds no power, since a quorum has already certified that opening.

**Tests.** `TestAClientEntersAnEraThatGaveUpAnExpulsion`, `TestJunkKeepsNoEndorsementOutOfACertificate`, and the `TestAGivenUpChangeInAFile…` tests without their delay.

**Cost.** A certificate has n votes, and is sent once on each new link between brokers. A client still waits while fewer than a quorum of the voters that it knows have entered the era. It cannot tell that from a forgery under replaced keys.

**Found by** an independent tester of members and recovery (a model), on real processes.
