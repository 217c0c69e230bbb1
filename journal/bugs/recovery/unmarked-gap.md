# A gap from damage in a vote log hung a recovery

**How it showed.** One bad sector in an older part of a vote log sets no mark, since no binding vote is lost. With such a sector:

- A broker that had fetched the missing blocks again could not hand them on. A later recovery from its folder alone never ended, also on the third release.
- A plan gave up the blocks above the gap and did not name them.
- Two such folders and two empty ones gave a plan that the two never acted on.

**Cause.** It is that of [the backups with a gap](votes-above-a-gap.md), whose fix covers only marked logs. The reader that serves blocks stopped at the first record above the height that it wanted.

**Fix.** A start notes the heights at which the log is out of order. The reader passes over those records, unless it wants that height and no recovery has given them up. The broker's account names the blocks above a gap, so the plan warns of them.

**Tests.** `TestABrokerThatHasFilledAGapInItsVotesCanHandOnThoseBlocks` and `TestAPlanNamesTheBlocksAboveAGapInALogWithNoMark` fail without the fix. The first two cases then ended well on real processes.

**Cost.** Until its next start, such a broker may read its whole log for one answer.

**The third case is open.** A broker with no mark may have voted above the gap, and so refuses a plan below it. To mark it at the start would make it forget its lock, and would stop a cluster in which a power loss found more than f such logs. That was not tried. The manual says to mark those folders, which keeps every event. `TestFoldersWithGapsInTheirVotesAreRecoveredWithNoMark` is marked as a known bug.

**So is the export of such a folder** after a recovery that gave up its later blocks. It exits with 1, and after a second recovery it gave 60 of 386 events, where another member's folder gave all. No fix was tried. `TestAFolderThatWasRecoveredWithAGapAndNoMarkIsExportedWithNoDoubt` is marked.

**Found by** a tester, a model that did not write the code, on real processes.

## Closed by eras

An era starts its votes afresh, so a gap holds no plan up. The marked tests pass unmarked. [Eras](../../decisions/eras.md) has the design.
