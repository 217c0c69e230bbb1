# A disk of the manual's size was said to fill within a minute

**How it showed.** Small events and eight groups kept a topic at its size of 32 MiB, on disks of the 96 MiB that the sizing page asks. Those stayed at 41 MiB free, and `status` said that they would fill in 30 s.

**Cause.** The forecast compared `retention_bytes` with the room and the bundles' bytes alone. Here 30 MiB of the history were chapters.

**Fix.** A broker with no stores and no gap counts all that its topics keep.

**Tests.** `TestADiskWhoseHistoryIsMostlyIndexIsNotSaidToFillAtItsSize`.

**Found by** a model that was following a lead, that such a folder grows to 226 MiB. It does so only on a large disk, where 129 of 188 MiB were ballast. That is sized by the disk, and the folders on the small disks had 56 MiB.
