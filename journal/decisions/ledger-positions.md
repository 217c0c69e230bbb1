# A ledger goes on from a position, and not from a height

## The problem

A recovery that gives up blocks uses their heights again. A program that polled a ledger by `FromHeight` could so pass new entries with no error. [The first fix](../bugs/proofs/ledger-poll-after-recovery.md) had each client remember what its searches had reached, and guess the era of a height from that. A marked test showed that it still missed entries once the client had read the whole ledger. It also told sound pollers that history was lost when none was.

## The design

Each entry has a position: its height, the era in which its block was made, and a hash that tells it from the block's other entries. A search that is given one works out the era of that height in the present history, and refuses if it is another. The client remembers nothing.

| Question | Options | Chosen |
|---|---|---|
| Which era? | The reader's, or the block's | The block's. An entry then has one position for every reader, before and after any recovery that keeps it, and in a proof |
| Where in the block? | After the block, at its start, at a count of entries, or after a named entry | A named entry. On paper, the first misses entries if a program stops amid a block, the second repeats some at every poll, and a count is wrong under another filter |
| What if the filter does not give that entry? | Give the whole block, or refuse | Refuse, if it gives others of that block. `BlockStart` is for a caller that changes the filter, as `trace` and the settlement example do |
| Which bare heights are refused? | Those above the lowest cut, or all after any recovery | All, as `ErrInvalid`, which does not say that anything was lost. A second recovery may know nothing of the first, whose cut may have been lower, and the first releases' recoveries have no known cut. A poller's height soon passes the cut anyway |

## What it costs

A poll reads its last entry's block again, so it gets `ErrTrimmed` once retention has removed that block, one block sooner than before.

A recovery carries over the blocks that were only locked, and nothing proves that they are those which a client saw. A position in one of them is refused as one that *may* be lost. To accept it if an equal entry is there lost on paper, since that says nothing of earlier blocks.

## Tests

`TestAPollOfTheLedgerPassesNoEntryAtAHeightThatARecoveryUsedAgain` now goes by positions, and has taken in the cases of `TestAPollerThatRestartsAcrossARecoveryPassesNoEntryOfTheLedger` and the marked `TestARestartedPollerWithNoTimeIsToldOfALossThoughItsClientHasReadTheLedger`. It fails if eras are not compared, and if bare heights are taken. `TestAPositionOutlastsEachRecoveryThatKeepsItsEntry` and `TestASearchGoesOnFromTheMiddleOfABlock` are new.
