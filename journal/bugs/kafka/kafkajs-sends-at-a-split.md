# At a split, KafkaJS's concurrent sends were reordered, and a refused send was partly stored

**Closed.** Both came with [the refusal of moved keys](../../decisions/kafka-refusals.md), and were never released. An independent tester (a model) found them on real processes. A producer that was not idempotent began a send every 20 ms, through three splits. The sixth release stored all of those sends in order.

**The reordering.** Each split put one acknowledged record about twenty places late. The first refused batch gets an error that clients retry, and only its records that had not moved were marked to be refused again. KafkaJS deals a retry anew, so a moved record passed in its new partition, behind the sends that had begun meanwhile. Now all of that batch's keyed records are marked. `TestKafkaJSThatIsNotIdempotentHasNoMovedRecordsRetryLandBehindALaterSend` failed before. The cost is that a program which awaits each send has one more fail at a split.

**The partly stored send.** A gateway that has not heard of the split learns of it from the cluster, which has by then stored the request's other batches. KafkaJS fails the whole send with `INVALID_RECORD`, after which the manual says to send it again. At least four of 468 sends had a record stored so. Such a send now gets `UNKNOWN_SERVER_ERROR`, as 7 of 444 did. `TestKafkaJSIsNotToldThatASendIsUnstoredIfPartOfItPassedAnUnheardSplit` failed before. To store all of a request or none lost on paper, since its batches can be in several of the cluster's.
