# No broker said that its disk was filling while retention stood still

**How it showed.** After a recovery had paused retention, a disk's room fell from 152 MB to 21 MB while `disk_full_in_seconds` stayed infinite. It was the same [while extracts were behind](quiet-topics-outrun-retention.md).

**Cause.** The forecast took retention to save any disk that the settings fit, unless a group or an archive held events.

**Fix.** While retention is paused, all growth counts as held. While extracts are behind, the forecast goes by the room that the disk has lost since they fell behind, up to the rate of appends. Counting all growth then too would raise an alarm for a broker that is catching up, as after a vote for less retention.

On real processes under the seventh rules, the forecast was then 73 s where the room's fall gave 99. Under the eighth such a cluster is closed, and takes no events.

**Test.** `TestADiskIsSaidToFillWhileRetentionIsPausedOrBehind`.

**Cost.** None is known.

**Found by** two independent testers (models), on real processes.
