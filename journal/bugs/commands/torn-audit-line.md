# A full disk spoiled a later line of the audit log

A model that did not write the code limited the size of a relay's files, and then lifted the limit. The first line after that was joined to the part that the failed write had left, and so was not JSON.

The writer now ends such a part first. Cutting it off instead could race with a rotation. The test is `TestAnAuditLineThatAFullDiskCutDoesNotSpoilTheNext`.

## Floods and restarts

A model found this by reading the journal.

A start now looks at the file's last byte, and ends a part that an earlier run left. The audit log's script has that case.

All lines shared one queue, so one caller's flood on a slow disk pushed out admins' lines. Each member's callers are now one source, and the server is another. A source takes no more of the queue than it leaves (`TestFloodsOfLinesCostAnotherSourceNone`). The queue is twice as long, so that one source has as much as before.

## A flood could fill the disk, or hide a read

A member that outran the disk lost its own lines, and so could hide a read. The first remedy had its connections wait for room, for up to a second of a hung write. That went against the promise that servers do not wait for a slow log. One slow write still let a flood hide a read, and any client could fill the disk, after which everyone's lines were lost.

**Fix.** Nothing waits. A member's clients take no more of the queue, or of the disk's free space, than they leave, and so do its admins. Past that, their acts are counted by certificate, kind and topic. The counts are written as `summary` lines once there is room, at 16 bytes a second for a member that is past its share of the disk. Refused requests, which any client can send, now count against their member too.

**Tests.** `TestACallerNeitherWaitsForTheAuditLogNorHidesAReadBehindAFlood` replaces three tests of the waiting, of which one was marked. See also `TestACallerCannotFillTheAuditLogsDisk`, `TestReadsWhileTheAuditLogsDiskIsFullAreToldOfOnceItHasRoom` and `TestRotatingTheAuditLogGivesAMemberItsLinesBack`.

**Cost.** A summary has no addresses or offsets, and a crash loses the counts that are not yet written. A restart gives each member a new share of what is still free.
