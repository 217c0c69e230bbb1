# `verify` gave a number for a result's input topic

**Found by** a model.

**How it showed.** A result's own topic had its name, and the topic that it came of was `#3`. The number was true, and no release had done better.

**Cause.** A commit names topics by id, and `verify` looked that up in a cluster file that was older than the topic. Brokers attested only the name of the event's own topic, and even that was not used for an input.

**Fix.** `verify` uses that name for inputs too. Under the eighth rules, `Prove` also asks brokers to attest the name of any other input topic, even a forgotten one. No broker takes part in a proof from an archive, so that still goes by the cluster file, and a name that someone adds to it is ignored.

**Tests.** `TestAResultsProofNamesInputTopicsThatTheClusterFileLacks` fails without the fix. `TestAProofFromAnArchiveShowsWhatALiveOneDoesAndHidesNoRejection` has the added name.

**Cost.** Such a proof takes one more query if it has no commit, and the seventh release asks for an upgrade to read it.
