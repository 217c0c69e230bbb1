# Stores denied the first worker of a member's new group

A model that did not write the code found this with kcat under an unknown `group.id`, on a cluster with stores. All four consumers that made a group were denied at once. They joined again, and had to wait about 3 s for their own first sessions to time out. Two of four runs of `consume` straight after `group create --own` did the same. Nothing was lost.

A store gets its voter's configuration only at the next tick. A consumer discounts a refusal from a source with an older version, but a change of own groups keeps the version.

A source's status now has the revision of own groups too. Telling stores sooner would only have narrowed the race. The revision is 0 before version 5 of the rules, so nothing new is sent until then. The test is the script `own-group-at-stores`. The cost was not measured.
