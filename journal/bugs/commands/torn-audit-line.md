# A full disk spoiled a later line of the audit log

A model that did not write the code limited the size of a relay's files, and then lifted the limit. The first line after that was joined to the part that the failed write had left, and so was not JSON.

The writer now ends such a part first. Cutting it off instead could race with a rotation. A restart while the disk is full still leaves it unended. The test is `TestAnAuditLineThatAFullDiskCutDoesNotSpoilTheNext`.
