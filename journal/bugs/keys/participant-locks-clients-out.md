# After a participant had joined, a change of voters locked clients out

**How it showed.** Clients whose file ended with a participant's admission refused to start after the next change of voters or keys, and spoke of a recovery. After an expulsion they passed over `cluster.toml.newest` in silence, so a recovery could bring the member back.

**Cause.** A chain drops a link that changed only participants. The file and its copy were compared link by link, so the dropped link looked like a fork.

**Fix.** They are compared by `Chain.BrokersChanges`, the links that every chain of one history has. A client now also saves a change of address, which it used to follow and then forget.

**Tests.** `TestAKeptCopyOutranksAFileThatEndsWithAParticipant`. `TestAnExportLeadsPastAGivenUpChangeAndHasTheRealOnes` requires that a move is saved.

**Cost.** None.

**Found by** an independent tester of members and recovery (a model), on real processes.
