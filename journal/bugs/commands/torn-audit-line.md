# A full disk spoiled a later line of the audit log

A model that did not write the code limited the size of a relay's files, and then lifted the limit. The first line after that was joined to the part that the failed write had left, and so was not JSON.

The writer now ends such a part first. Cutting it off instead could race with a rotation. The test is `TestAnAuditLineThatAFullDiskCutDoesNotSpoilTheNext`.

## Floods and restarts

This is row S9 of the list of known faults, which a model found by reading the journal.

A start now looks at the file's last byte, and ends a part that an earlier run left. The audit log's script has that case.

All lines shared one queue, so one caller's flood on a slow disk pushed out admins' lines. Each member's callers are now one source, and the server is another. A source takes no more of the queue than it leaves (`TestFloodsOfLinesCostAnotherSourceNone`). The queue is twice as long, so that one source has as much as before.

A member that outran the disk lost its own lines, and so could hide a read. Its connections now wait for room, off the server's loops (`TestACallerCannotHideAReadBehindItsOwnFlood`). That slows only a member with 2,048 lines unwritten. A hung disk must stop no reader, so nothing waits once a write has taken a second (`TestAStuckAuditLogHoldsACallerUpOnlyOnce`).

**Still open.** Callers can fill a disk that is not rotated, and lines are lost while it is full or hung. No log can keep every line there and also let reads go on. One write that takes over a second is enough for a flood to hide a read, and `TestACallerCannotHideAReadWhileTheAuditLogIsStuck` is marked for that.
