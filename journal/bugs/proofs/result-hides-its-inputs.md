# A hostile worker's result had a proof that named no inputs

**How it showed.** In a group of one topic, a worker set one byte of its emission's `more_topics`. Its results were appended to a topic with `only_from`, and `verify` showed them as plain events of the member, with no group, worker or input.

**Cause.** Execution checked that field only in a group of several topics. A proof goes by it to choose between the emission's runs and its counts, and found no runs.

**Fix.** From version 8 of the rules, the field must be the group's in every group. For earlier blocks, a proof whose runs do not add up goes by the counts, which execution did check. So proofs that were already made now name their inputs too.

**Tests.** `TestAResultProvesItsInputsThoughItsWorkerNamedOtherTopics`, and the case "a topic more" of `TestResultsAndTheirCommitTakeEffectTogetherOrNotAtAll`.

**Cost.** None.

**Found by** a tester, a model that did not write the code.
