# After a split, KafkaJS's retry was stored again in a new partition

This is row 2.3 of the list of known faults. An independent tester of the gateway (a model) found it.

**How it showed.** One answer was lost, KafkaJS learnt of the split, and its keyed payment was stored twice.

**The cause.** It deals each retry among the partitions anew, and sequences belong to a partition.

**The fix.** Its notes hold a sum of their keyed records' digests, which is the same however those are dealt. Before it appends to a lane that a split made, the gateway compares the request's sum with the producer's last batches in the lanes that it was split from, and refuses a match. It gets those entries by a batch that is sure to be turned back, so it needs no right to read.

**What was not enough.** The first try can land between that question and the retry, as it did for 5 of 30 producers in a test. So under the sixth rules a first batch names the entries that it was judged by, and execution checks them. Under the fifth that race remains.

**Tests.** `TestARetryThatIsDealtAmongNewPartitionsIsNotStoredAgain` and `TestAFirstTryThatLandsJustBeforeItsRetryInANewPartitionIsStoredOnce` failed before. In the script, the send now fails and the payment is stored once.

**Cost.** A KafkaJS connection's first two batches in each new lane take a round trip more. A new payment that equals the last batch from before the split is refused too, even with no fault, since an answer that was written may have come too late. `TestANewPaymentThatEqualsTheLastFromBeforeASplitIsStored` is marked for that. After any failed send that was stored, KafkaJS reuses its sequences, so its later sends to that partition still fail until the producer is replaced. Storing those would let a concurrent send's retry be stored twice.
