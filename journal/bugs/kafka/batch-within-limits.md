# Batches within the manual's limits are refused

An independent tester of the gateway (a model) found it.

**How it showed.** 10,000 records with 25 headers each got `MESSAGE_TOO_LARGE`, and so did 65,536 records of 45 bytes.

**The first is fixed.** The decoder took 250,000 records and headers. It now takes as many as one of the cluster's batches can hold, within the same budget of memory for a request. `TestBatchWithManyHeadersIsStoredIfItsBytesFit` failed before.

**The second was the manual's fault.** A record takes 28 bytes more in the cluster's batch, and a header 8, so that one has 4.6 MiB there. Two batches would be neither atomic nor side by side, and would take two of the five places in which retries are known. With the cluster's bound raised to 6 MiB, the marked test passed. That was taken out again: the bound is also that of frames and stored bundles under every version of the rules, so brokers of two releases would disagree on which bundles are valid. Nor is it enough for records with many headers. Nothing of it is stored. The manual now gives the true limit, and `TestBatchesAreStoredUpToTheManualsLimits` holds the gateway to it, in place of the marked `TestBatchOfSmallRecordsUnderFourMiBIsStored`. The finder's script still sends 65,536 records of 45 bytes, which are now rightly refused.
