# One member's published keys grew every checkpoint for ever

**How it showed.** A hostile member published a full list of topic keys every ten minutes. Every checkpoint grew by 9 MB a day, until the others banned it.

**Cause.** The history keeps the whole list before and after each change, since an event may name any version. Only the rate had a limit.

**Fix.** From version 6 of the rules, a member's keys for topics that do not exist may add about 1.5 MiB between two votes. What is left grows with the topics that a quorum made.

**Test.** `TestOneMembersPublicationsDoNotGrowTheStateWithoutBound`.

**The attempt that failed.** That bound first covered all keys. A member could then replace no revoked reader's key until the next vote, though the manual promises a publication every ten minutes. An independent checker of the promises (a model) found that, and `TestAMemberCanAlwaysReplaceTheKeysOfItsTopics` shows it.

**Still open.** A hostile member can replace the keys of every voted topic at that rate, until it is banned. By arithmetic that is under 0.5 MB a day with ten topics, and about 8 MB with the most. An archived event may name any version, and its readers need all that version's keys, so a fix must keep old ones outside checkpoints. `TestTheKeysOfVotedTopicsDoNotGrowTheStateWithoutBound` is marked.

**The rest of that row** is open: [the memory of a member's connections](long-certificate-chain.md). Each other part of a member's state has a bound, though their sum has no tighter one. Its Kafka producers can take 10 MiB of each checkpoint beside 8 MiB of results, and `TestAMembersWritersAndResultsTogetherKeepASnapshotSmall` is marked.

**Found by** the model that wrote the keys for topics.
