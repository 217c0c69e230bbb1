# A participant's producer ended with an unknown outcome in plain use

**How it showed.** Other participants' allowances added up to those of 600. A participant ran `produce` on short lines, and it exited with 4: "the cluster no longer remembers this batch". One producer needed a relay's restart for that, and eight needed no fault.

**Cause.** Such a participant had 64 KiB for the results that answer repeats, while each producer kept over 32,768 events in flight. One that waits moves to another relay, and repeats them all.

**Fix.** A participant's producer keeps no more in flight than its sure part of that room, and joins sends only up to half of it. Under version 6 of the rules, the room has 8 KiB for each producer of the allowance, and ended sessions give way before an open one loses its part.

**Test.** `TestAParticipantInACrowdLearnsTheOutcomeOfEverySend` failed before. The tester's script passes with one producer and with eight, on 60,000 lines each. No test has ended sessions give way.

**Cost.** In the largest crowds, a participant's producer has at most about a thousand events in flight. It needs the new client.

**Still open.** One send of more events than that goes alone, and its result can still be forgotten. That is [the case of results beyond a share](short-cut-forgets-results.md#results-that-others-still-await), and `TestAParticipantInACrowdLearnsTheOutcomeOfVeryLargeSendsToo` is marked.

**Found by** an independent tester of clients' records (a model), on real processes.
