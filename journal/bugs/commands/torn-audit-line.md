# A full disk spoiled a later line of the audit log

A model that did not write the code limited the size of a relay's files, and then lifted the limit. The first line after that was joined to the part that the failed write had left, and so was not JSON.

The writer now ends such a part first. Cutting it off instead could race with a rotation. The test is `TestAnAuditLineThatAFullDiskCutDoesNotSpoilTheNext`.

## Floods and restarts

This is row S9 of the list of known faults, which a model found by reading the journal.

A start now looks at the file's last byte, and ends a part that an earlier run left. The audit log's script has that case.

All lines shared one queue, so one caller's flood on a slow disk pushed out admins' lines. Each member's callers are now one source, and the server is another. A source takes no more of the queue than it leaves (`TestFloodsOfLinesCostAnotherSourceNone`). The queue is twice as long, so that one source has as much as before.

**Still open.** A member that outruns the disk loses its own lines, which are counted, and can fill a disk that is not rotated. `TestACallerCannotHideAReadBehindItsOwnFlood` is marked. Holding that member's connections until its lines are written would mend the first. It was not built, since a hung audit disk would then stop every reader, and servers promise never to wait for a log.
