# A file system with no inodes left stopped a broker's voting

## How it showed

Another program used up the inodes of a disk with 397 MiB free. The broker stopped executing within seconds, and `status` called it `behind` or `unheard`. With two of four so, the cluster stopped.

## The cause

The reserve and the disk's condition counted only bytes.

## The fix

A disk with fewer than 256 free inodes, or an eighth of all if that is less, has no free bytes for bundles, and so is full in every respect. Where the file system has a limit, each ballast keeps 64 empty files. It removes one when a new file fails, and makes it again as soon as it has removed or replaced another. It gives up no bytes for want of inodes. `status` names a full disk before the faults that may follow from it.

## Tests

`TestBrokersWithNoInodesLeftGoOnVoting` and `TestAFolderWithNoInodesIsFull`.

## Cost

A broker's folder has 128 more files, and a store's 64. Each measure of the disk makes a second system call, whose time was not measured. Like the bytes, the spare inodes run out in the end if the disk stays full. A quota of files does not show in the file system's numbers, so the spare files serve there too, but `status` does not name it.

**Found by** a tester, a model that did not write the code, on real processes.
