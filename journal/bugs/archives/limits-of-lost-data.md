# Damage that is everywhere costs more than it must

These are row A5, and the clauses of rows A6 and A7 on lost data, of the list of known faults. **They are open, and only the last has had part of a fix.** [The decision](../../decisions/lost-data.md) has their causes.

| What happens | Marked test | What a fix would take |
|---|---|---|
| If a chapter's index is damaged everywhere, its sound events can be neither read nor voted lost | `TestEventsOutliveEveryCopyOfTheirChaptersIndex` | Executing its blocks again, from a checkpoint that may be gone |
| Another flipped bit in each copy loses a whole bundle | `TestABundleOutlivesAnotherFlippedBitInEachCopy` | Serving damaged bytes, and voting on each until the hash fits |
| At most 6,000 ranges can be voted lost | `TestAnyNumberOfRangesCanBeVotedLost` | A list outside the configuration |
| A vote covers only damage that has been found, so a second may be needed | `TestOneVoteCoversAllDamage` | A whole scrub before the proposal |
| After a restore from one backup, an extract of earlier rules with lost events stays at that broker | `TestAnEarlierRulesExtractWithLostEventsSpreadsFromTheOnlyBackup` | Its hash in the vote |
| A hollow extract counts as present until repair looks at it, and `inspect` passes a topic's oldest. It now finds the others, as `TestInspectFindsHollowExtracts` shows | `TestAHollowExtractNeverCountsAsPresent` | Checking starts when a folder is opened |

By reading, `LackedExtracts` could also return `ErrLost`, and so stop a broker, if the floor rose during the call. It now passes over that as it does an absent neighbour. That race was not reproduced, and has no test.

**Found by** a model that read the journal for admitted faults.
