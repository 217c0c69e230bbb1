# At a split, producers that are not idempotent reordered a key's records

This is row K7 of the list of known faults. An independent reviewer of the journal (a model) found it.

**How it showed.** A key's later record went straight to its new lane, and the earlier one was then moved in behind it.

**The cause.** Only execution refused an overtaken batch, and it knows only numbered ones.

**The fix.** Each connection refuses such a batch by itself. `TestAnUnnumberedBatchFromBeforeASplitNeverLandsBehindALaterOne` failed before.

**An option that lost, on paper.** Producers cannot be shown the old count by default, since a reader's request for metadata is the same, and it would miss lanes.

**Cost.** Such a producer with a backlog has sends fail as it learns of a split.

**What is open.** Batches on two connections may be two producers', and with `acks=0` a refusal would be a silent loss. `TestUnnumberedBatchesOnTwoConnectionsKeepTheirOrderAcrossASplit` is marked.
