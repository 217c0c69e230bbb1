# A gateway whose clock has lost a day stores a forgotten producer's retry

**Open.** An independent tester (a model) found it by reading, against the guarantees' claim that only a record which was dated ahead can pass.

**The cause.** A [forgotten producer's](forgotten-producer.md) batch is taken for new if it is dated near the present, and the present is the gateway's own clock. A gateway usually shares its producer's machine. If that is suspended for a day with an answer outstanding, and wakes with its old clock, the producer's timeout has not run out, and its retry looks new. The cluster has forgotten the first try. At the member's limit on pairs, 15 minutes are enough.

**Test.** `TestAForgottenProducersRetryIsNotStoredByAGatewayWhoseClockIsADayBehind` is marked. It puts the brokers' clocks ahead, and an id that the cluster never knew stands for a forgotten one. No machine has been suspended.

**A fix, on paper.** Judge the date by the cluster's calendar as well. No result of a batch or of a writer's request has that yet.
