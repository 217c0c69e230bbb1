# One member's published keys grew every checkpoint for ever

**How it showed.** A hostile member published a full list of topic keys every ten minutes. Every checkpoint grew by 9 MB a day, until the others banned it.

**Cause.** The history keeps the whole list before and after each change, since an event may name any version. Only the rate had a limit.

**Fix.** From version 6 of the rules, a member's keys for topics that do not exist may add about 1.5 MiB between two votes. What is left grows with the topics that a quorum made.

**Test.** `TestOneMembersPublicationsDoNotGrowTheStateWithoutBound`.

**The attempt that failed.** That bound first covered all keys. A member could then replace no revoked reader's key until the next vote, though the manual promises a publication every ten minutes. An independent checker of the promises (a model) found that, and `TestAMemberCanAlwaysReplaceTheKeysOfItsTopics` shows it.

**Voted topics.** A hostile member could still replace the keys of every voted topic at that rate, which is under 0.5 MB a day with ten topics, and about 8 MB with the most. From version 8, a member's publications may add 3 MiB to the history between two votes. Each further one takes a revocation that has paid for no other, so a revoked reader can always be shut out. A snapshot also has each list once, where it had it after one change and again before the next.

| With 256 topics of the longest names | Before | After |
|---|---|---|
| A checkpoint after 50 publications | 2.69 MB | About half |
| The most, with no revocation or vote | No bound | Under 2 MiB |
| The most, by arithmetic, if it also revokes all that it may | No bound | About 140 MB after 35 days, or 10 MB with ten topics |

`TestTheKeysOfVotedTopicsDoNotGrowTheStateWithoutBound`, `TestAMemberThatKeepsPublishingNeedsARevocationOrAVoteForEach` and `TestEveryVersionKeepsItsReadersKeysThroughASnapshot` show it. The last row is still large, and a ban frees none of it. An archived event may name any version, so a lower bound must keep old keys outside checkpoints, or refuse to shut out a reader.

**The rest of that row** is open: [the memory of a member's connections](long-certificate-chain.md). Each other part of a member's state has a bound, though their sum has no tighter one. Its Kafka producers can take 10 MiB of each checkpoint beside 8 MiB of results, and `TestAMembersWritersAndResultsTogetherKeepASnapshotSmall` is marked.

**Found by** the model that wrote the keys for topics.
