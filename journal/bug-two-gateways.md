# Two of a member's gateways both stored a Kafka producer's first batch

**How it showed.** A gateway chose a producer name for a batch, and gave the batch up before it had opened the name. The client stored the batch through a second gateway, lost the answer, and came back to the first. That stored it again.

**The cause.** A gateway listed the other gateways' names only for a producer that had no name of its own there.

**The fix.** It lists them before it opens any name, unless it has done so since the batch came. If its own name then lacks the producer's cursor and another gateway's has it, it goes on under that one.

**What is left.** If the first gateway is held up between listing and opening, and does not see its client hang up, both still store the batch. The marked test `TestBatchForWhichTwoGatewaysOpenAtOnceIsStoredOnce` shows that. Listing once more after opening would close the gap, and was not built. A listing fences the other gateways' unused sessions, so on paper two gateways with many new producers would keep fencing each other before either could send.

**Test.** `TestRetryThatComesBackToAGatewayThatHadGivenItUpIsStoredOnce`.

**Cost.** One more ordered request when a producer's session is opened again, as after a lost connection. Speed was not measured.

**Found by** a model that tried to break an earlier fix.
