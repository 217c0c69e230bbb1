# Given-up events were exported as another topic's

**How it showed.** A recovery gave up the vote for a topic, and another topic then took its id. `recover export --given-up` printed the first one's events as the second's. Private events that were sent after any lost vote could not be opened.

**Cause.** The export read old batches under the new era's configuration.

**Fix.** It finds each batch's era by its signature, and names a topic only if the next era kept the block that made it. Any other is named by its id and that height, and each export tells of those.

**Tests.** The script `recover-lost-topic`. The tester's own script still fails at its last step, which asks for the events by the name that was lost.

**Cost.** One check of a signature for each batch and era.

## Private and compressed events

An envelope is bound to a hash of the blocks up to its version, and a packed value needs its dictionary. Brokers dropped both with the blocks that they gave up.

**Fix.** A broker that gives up a decided change of the configuration first writes its control state to `given-up-*.votes`. The export opens each batch under the latest such state of its era.

**Test.** The script `recover-lost-votes`.

**Cost.** One more file at such a recovery, which the fifth release's export calls unreadable.

**The writer was blamed.** Where no folder has that vote, the export said "its writer encrypted it wrongly", or that a compressed value was damaged. Without the vote, a sound event and a malformed one look the same, so it now says that the vote was probably given up. The end of the same script shows it. It costs nothing, and a model found it by running the marked test below.

**Still open.** If every voter has lost the vote's block, and a store still has later events, no disk has that hash or dictionary. A writer that named the oldest version with the same readers would narrow this to lost changes of readers, which was not tried. `TestAnEventOpensThoughAnUnrelatedVoteBeforeItIsLost` is marked.

**Found by** an independent tester of upgrades (a model), on real processes.
