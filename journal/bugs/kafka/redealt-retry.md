# After a split, KafkaJS's retry was stored again in a new partition

An independent tester of the gateway (a model) found it.

**How it showed.** One answer was lost, KafkaJS learnt of the split, and its keyed payment was stored twice.

**The cause.** It deals each retry among the partitions anew, and sequences belong to a partition.

**The fix.** Its notes hold a sum of their keyed records' digests, which is the same however those are dealt. Before it appends to a lane that a split made, the gateway compares the request's sum with the producer's last batches in the lanes that it was split from, and refuses a match. It gets those entries by a batch that is sure to be turned back, so it needs no right to read.

**What was not enough.** The first try can land between that question and the retry, as it did for 5 of 30 producers in a test. So under the sixth rules a first batch names the entries that it was judged by, and execution checks them. Under the fifth that race remains.

**Tests.** `TestARetryThatIsDealtAmongNewPartitionsIsNotStoredAgain` and `TestAFirstTryThatLandsJustBeforeItsRetryInANewPartitionIsStoredOnce` failed before. In the script, the send now fails and the payment is stored once.

**Cost.** A KafkaJS connection's first two batches in each new lane take a round trip more.

**A bug in that fix.** New sends that equalled the last one from before the split were refused, with no fault, as an independent tester of the gateway (a model) showed. They are now stored if the request has the next sequence in the old partition, which only an answer can have given it. `TestAnEqualSendAfterASplitIsStoredIfItsSequenceShowsThatItIsNew` failed before. If all the send's keys have moved it is still refused, for which `TestANewPaymentThatEqualsTheLastFromBeforeASplitIsStored` is marked.

## Why no fix can exist

One record is stored in partition 0, and a split gives its key to partition 1. In history R the answer comes just after the client's `requestTimeout`, which no request shows, or the connection breaks just before it. In history N it comes just in time, and the program sends an equal record. Both then ask for metadata, and send that record to partition 1 with sequence 0. Storing doubles R, acknowledging loses N, and waiting brings the same request again. So one of them is refused or harmed.

Only the client's next sequence in partition 0 differs. The gateway could draw that out, by having it retry and showing it the old count. But KafkaJS drops a message whose `partition` it is not shown, and reports success, so that would lose other programs' records.

An independent reviewer (a model) tried TCP's acknowledgements, correlation ids and hiding the split from old producers, and found no fix.
