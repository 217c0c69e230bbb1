# A hostile leader could hide that disks were full

**How it showed.** Three of seven brokers said that their reserves were gone, and joins were refused. A block that left out two of those reports, or had older ones in their place, let a join in. So a hostile leader could have the reserve used up, after which only more disk space helps. It could likewise keep a stuck group's topic from being held back.

**Cause.** Execution judged the disks by each block's own reports, and a leader may choose any 2f+1.

**Fix.** Under the fourth rules, the state keeps what each broker last said of its disk, by the height that its report names, for as long as such a report counts. Execution goes by f+1 of those. A report is also due, like a bundle, if it changes its broker's room, or its bytes by over an eighth. So a leader that never lets it in is replaced. Only one report of a broker in 16 blocks is due in this way, since a liar's may be large.

**A second fault.** What each member had taken of the reserve was forgotten only once the disks took bundles again. Disks that got their whole reserve back, and later lost some, could so refuse a member that had taken nothing since. It is now forgotten whenever the reserve is whole.

**Tests.** `TestALeaderCannotSpendTheReserveByItsChoiceOfReports`, `TestALeaderOwesTheReportOfADiskThatHasChanged` and `TestAMembersPartStartsAfreshOnceTheReserveIsWhole` each failed before. `TestALiarsDiskPutsFewLargeReportsInBlocks` and `TestALiarsDiskCannotMakeALeaderLate` bound what a liar gains.

**Cost.** It needs the vote. A leader can still put off the news for 16 blocks and one timeout, and a liar can have one more report in every 16 blocks. Speed was not measured.

**A lead that was wrong.** Appends were thought not to resume while another program's file still fills part of a disk. On disks of 128 MiB, with and without stores, files of 40, 55, 62 and 68 MiB gave the same outcome whether or not the disk had been full before. Only the last stops appends, because new events leave 3/8 of the whole disk free, whoever has the rest. [Sizing](../../../docs/sizing.md#disk) now says so, and `TestAppendsResumeWhileAnotherProgramStillHasPartOfTheDisks` keeps the case.

**Found by** the models that were fixing full disks, by reading.
