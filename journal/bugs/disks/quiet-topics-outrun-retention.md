# Beside many quiet topics, retention could not keep up

**How it showed.** One topic got 50 MB/s, and 127 others four small events a second each, on disks whose syncs take 4 ms. With 256 MiB of retention, the folders passed 1,500 MiB within 40 s, and `status` showed no problem.

**Cause.** A chapter goes only once each topic in it has its extract. Those were written one after another, with a sync of the file and one of the folder, which gave about 100 a second where 215 were needed.

**Fix.** `disk.Together` writes up to 32 side by side, and syncs the folder once. An extract counts only after that sync. Only those that leave the reserve of bytes and inodes alone go together, so loans from it are still judged one at a time. A simulated disk takes one file at a time, so that seeds replay. A broker lists a `disk` problem once four chapters have waited for 15 s.

In one run of the same case on four shared cores, a folder then had 8 or 9 chapters throughout, and 609 MiB after a minute, where the sizing page asks for 650.

| Option | Verdict |
|---|---|
| Only share the folder's sync | It halves the syncs, which by arithmetic gives 200 a second, and is too few |
| One `syncfs` for all | It waits for other programs' writes, and before Linux 5.8 reports no errors |
| One file for a chapter's extracts | Topics could no longer be expired apart, and the format would change |

**Tests.** `TestAChaptersExtractsShareOneSyncOfTheFolder`, `TestFilesThatArePublishedTogetherOverlapAndFailWithTheirFolder` and `TestPowerLossAmongExtractsThatAreWrittenTogetherLosesNone`.

**Cost.** Up to 32 more open files, or a sixty-fourth of a low limit.

**Found by** an independent tester (a model), on real processes.
