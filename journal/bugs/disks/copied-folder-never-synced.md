# A moved or restored folder was never synced

An independent tester of power cuts (a model) found it.

**How it showed.** Each of four members moved its data folder to a new disk, as the manual says. A power cut within 30 s then destroyed over 25,000 of 30,000 acknowledged events. A cut soon after a recovery from copied backups did the same.

**The cause.** Opening a folder synced its list of names, and the tails of its two logs. It took every other file for durable, since a broker syncs each before giving it its name. That is false of files that `cp` or `mv` made. The broker then rejoined, and counted as holding history that was only in the kernel's memory.

**The fix.** Brokers, stores and backups all open their folders through one function, which now syncs every file first. A failed sync stops the start. The folder's own name is synced too, with each name above it on that file system, since `mv` may have just made any of them.

**What was not chosen.** Syncing only folders that are seen to be copies would guess, since a store has no such mark and a restore in place may leave none. One `syncfs` would wait for other programs' writes and report their errors, and macOS lacks it.

**Tests.** `TestAMovedFolderSurvivesAPowerLossOnceItIsOpen`, `TestAMovedStoreSurvivesAPowerLossOnceItIsOpen` and `TestAMovedFolderDoesNotOpenIfAFileCannotBeSynced` fail without the fix. The tester's two cases pass on loop devices with ext4.

**Cost.** Each start opens and syncs every file once, and the first start after a copy waits until the copy is on the disk. Opening and syncing 10,000 clean files took 1.8, 2.2 and 2.4 s on a very busy machine, in a loop outside the broker.
