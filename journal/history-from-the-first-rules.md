# History from the first rules, on full disks

## The problem

Simulator seeds with several topics on small disks failed when they began under the first rules: 32 of 32, and 12 of them took no more appends. There were two causes.

**A group held an event from before the upgrade.** Those chapters have no seals, so nothing can be copied out of them, and all chapters share one floor.
This is the first rules' own limit, and it ends when the group commits those events or is deleted. Lifting it would take holes in the range of chapters, in the
store and in repair, for one upgrade. It stays, and the manual says so. Upgrading seeds now write their held events after the switch.

**Old history was counted without its index and padding.** A trickle of small events filled disks of ten times `retention_bytes`, and the count was still under
the limit. After the upgrade the test's cluster took 89 more appends and stopped, since only new bytes could push the old ones out.

## Options for the second

| Option | Why not |
|---|---|
| Have members lower `retention_bytes`, and raise it again | Two more votes, on a figure that they must guess |
| Drop old history whenever f+1 disks are full | With f liars, one disk that another program has filled would erase it all |
| Count a page for every event | Five times too much for batches of 1 KB events |
| Count the true size from the switch on | The vote itself would delete most of the history of a cluster that has room for it |
| **Count the true size, but only while f+1 disks are full** | Chosen |

The index follows from the marks. Padding does not, since the first rules kept no count of bundles. So brokers report what their bundles take, and the block that
switches takes the (f+1)-th highest figure, which liars cannot raise past an honest broker's. How that divides among the marks is an estimate.
