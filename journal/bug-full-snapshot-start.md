# A broker cannot start on a full disk that copies on write

**How it showed.** Two of four brokers kept their data on a Btrfs of 200 MB. A snapshot was taken, and another file filled the disk. They stopped voting, and reads failed. Killed and started again, both exited with `no space left on device` in most rounds. Once the snapshot and the file were deleted they started, with every acknowledged event. On ext4, and on Btrfs with no snapshot, every restart worked.

**Cause.** A start writes the last pages of the bundle log and of the vote log again, since after a failed sync the kernel can show bytes that it will never save. Such a file system needs room for that, and the refusal is fatal. The ballast presumably frees nothing, because the snapshot shares its blocks. A store's start makes the same write to its bundle log.

**Why it is open.** To pass over the refusal would let a broker vouch for bundles and votes that a power loss could take. A fix must start without them, and hold back every report and vote until the write succeeds. That has not been tried. [The manual](../docs/operations.md#a-full-disk) says what to do.

**Test.** `TestABrokerStartsOnAFullDiskThatCopiesOnWrite` is an expected failure. It opens a folder on a full simulated disk that refuses writes within files.

**Found by** a tester, a model that did not write the code, on real processes.
