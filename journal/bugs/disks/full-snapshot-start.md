# A broker could not start on a full disk that copies on write

**How it showed.** Two of four brokers kept their data on a Btrfs of 200 MB. A snapshot was taken, and another file filled the disk. They stopped voting, and reads failed. Killed and started again, both exited with `no space left on device` in most rounds. Once the snapshot and the file were deleted they started, with every acknowledged event. On ext4, and on Btrfs with no snapshot, every restart worked.

**Cause.** A start writes the last pages of the bundle log and of the vote log again, since after a failed sync the kernel can show bytes that it will never save. Such a file system needs room for that, and the refusal was fatal. So was a refusal to note in the state folder how far the broker has voted.

**Fix.** If the pages cannot be written again, the file is synced, and they are read from the device, past the cache. If those are the same bytes, they are durable. That serves a store too. A broker that cannot bring its state folder up to date starts all the same, and sends no vote, not even one of its last run, until it has.

**Tests.** `TestABrokerStartsOnAFullDiskThatCopiesOnWrite`, `TestAResyncWithNoRoomVouchesOnlyForWhatTheDeviceHas` and `TestABrokerThatStartsWithNoRoomToNoteItsVotesSendsNoneUntilThereIs`. On real processes and Btrfs, with one state folder on it too, both brokers started in each of three rounds, and went on by themselves once space was freed.

**Cost.** None while there is room. Such a broker still cannot vote until space is freed. It still exits, and names the full disk, if it has to mark itself and cannot, or where no read can pass the cache, as on macOS.

**Found by** a tester, a model that did not write the code, on real processes.
