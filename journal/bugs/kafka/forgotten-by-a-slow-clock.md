# A gateway whose clock has lost a day stores a forgotten producer's retry

**Closed.** A batch that was already under way needs the seventh rules. An independent tester (a model) found it by reading, against the guarantees' claim that only a record which was dated ahead can pass.

**The cause.** A [forgotten producer's](forgotten-producer.md) batch was taken for new if it was dated near the present, and the present was the gateway's own clock. A gateway usually shares its producer's machine. If that is suspended for a day with an answer outstanding, and wakes with its old clock, the producer's timeout has not run out, and its retry looks new. The cluster has forgotten the first try. At the member's limit on pairs, 15 minutes are enough.

**The fix.** The date must also be less than seven and a half minutes before the time of the block that turned the batch back. The result's proof already had that time, so no message or rule changed. A partition's first batch is usually sent with no such round trip. It now takes one if it is old by the client's last result, which a new connection has just had, or if its partition has had a failure on the same connection.

**Tests.** `TestAForgottenProducersRetryIsNotStoredByAGatewayWhoseClockIsADayBehind` was marked. It puts the brokers' clocks ahead, and an id that the cluster never knew stands for a forgotten one. No machine has been suspended. `TestAPartitionsFirstRunAsksBeforeItBeginsIfItIsARetryOrOldByTheClustersTime` covers the round trip.

**Cost.** A forgotten producer whose clock is that far behind the cluster's must be replaced, as one that backdates its records must.

## A batch that was already under way

**How it showed.** A first batch's retry may have reached its gateway just as that is suspended, or cut off, until the producer is forgotten. The gateway then renewed its session, and the batch began the partition again. That takes no wrong clock. An independent reviewer (a model) found it by reading.

**The cause.** The gateway judged that a run could begin its partition, and execution took its word however late the run came. Reading showed the same fault in two more places. One is the second try of any run that the cluster had turned back with no entry, whatever its sequence. The other is KafkaJS's first run in a lane that a split made, if the lane's forebears have no entry either.

| Option | Verdict |
|---|---|
| A round trip for every first batch | On paper: each turns back the runs that share its batch, so every producer would start slowly on a wide topic. The second try could be held up in the same way |
| End a session whose runs have waited for minutes | On paper: it covers a cut, but a suspended machine does not count the minutes |
| A last block time in the batch's trailer | On paper: it closes both, but changes the format and the limit on a batch's size. The minutes that it allows would also come on top of those that the gateway allows |
| **Put the condition in the stamp that the run replaces** | Chosen. No format changes, and no batch takes a round trip more |

**The fix.** Under the seventh rules, a run that begins a partition says on what condition. `NoEntryYet` holds only while its writer is enrolled. `NoEntrySince` also holds until seven and a half minutes after the date of its first record. Execution checks that in the block that would append the run, with the function that the gateway uses. A run that is turned back is then refused as any forgotten producer's is. The gateway keeps its own checks, since a cluster under the sixth rules has no others. Brokers could already read the date's low bits in the run's note, even in a private topic.

**A slip in the first attempt.** It chose the dated stamp by the producer's id, while the refusal went by what the gateway had noted of the run. The two agree in a gateway. The gateways' simulation notes nothing and dates its records in 1970, so its runs were turned back for ever. Both now go by the same notes. That simulation enrols and forgets no writer, so it does not play the new stamps.

**Tests.** `TestAPartitionsFirstBatchIsNotStoredAgainByARetryThatWasADayUnderWay` was marked. `TestAFirstRunThatOutlastsItsWriterBeginsNoEntry` has the cluster really forget a writer between two tries, for each kind of stamp. `TestAForgottenWriterBeginsAnEntryOnlyWithARunThatWasMadeLately` shows the bound. No test holds up a gateway between its two tries of one run.

**The Go producer has no such fault,** by reading. Its batches name a session and a sequence, which execution checks. A session's id is never used again, and a batch for one that is forgotten ends the producer with an unknown outcome.
