# A store's spool kept growing once its voter had gone back a release

**How it showed.** A group was late, and one member's voter went back to `00f8e015` while its two stores kept running. The group caught up, and the other members' spools emptied. These two went from 28 MiB of files to 95 MiB, all of it committed. Nothing but a restart would have freed them, even for a deleted topic. The files count as free and no longer shrank, so a disk could fill while it reported room.

**The cause.** Only a survey told a spool what was committed, and only a survey fitted its files to the disk. The sixth release sends blocks and no survey. An outage, or a store's removal from its member's list, also stopped the fitting.

**The fix.** With no survey, the feed fits the files each second by itself. After 10 s of blocks with no survey, it empties the spool. Emptying it after any silence would be simpler, but would lose every spool in an outage, just before they are wanted.

**Tests.** `TestASpoolIsEmptiedIfBlocksComeWithNoSurveyButOutlastsAnOutage` and `TestASpoolsFilesGiveWayThoughNoSurveyComes`.

**What remains.** A store that its member no longer lists gets no blocks, so it keeps its spool until it is stopped, as it keeps its bundles.

**Found by** downgrading one process at a time beside a late group.
