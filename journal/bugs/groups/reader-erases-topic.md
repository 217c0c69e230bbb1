# A member that could only read a topic erased it

**How it showed.** A member paused and resumed four groups of its own. Each time added a record for every lane, and all 1,000 events of a topic of 8 MiB were gone in 20 s. Joins in a voted group did the same, so a job that starts once a minute could too. One member could also use up the allowance that all own groups shared.

**Cause.** Every record counted toward the topic's size, as did the 8 KiB or more of a step that held only records. [The earlier limit](own-ledger-erases-topic.md) was checked only at joins and commits of own groups, and even within it, records pushed events out of a topic that was nearly full. They also took from other topics' shares of the cluster's size.

**Fix.** Under the sixth rules there are two parts, both in `core/state/ledgers.go`.

1. Records, and steps with no event, count toward a size only as later events match them: a byte of events matches one for each voted group, and at least one. That holds wherever a record comes from, so no entrance can be forgotten. Only a writer can make events pass the size, and beside one group they keep at least half of it.
2. Disks are guarded by an account for each member and topic, which new events pay off in equal parts. An own group is charged for each record as it is made. Its joins, pauses and commits are refused when its member is overdrawn, and its sessions end at twice that. In a voted group, a join or pause is charged the moves that it may cause, and an overdrawn member is slowed to 1 MiB in ten minutes.

The tester's case now keeps all 1,000 events, and the topic stood at 2.4 MB after 75 s.

**What did not work.** Events first matched byte for byte, however many groups there were. An independent tester then saw eight honest groups with small events keep 168 MiB under a size of 32. A voted group's joins were first limited by the topic's size alone, and the same tester's 78th run of an honest job was refused. They are now limited only once the debt matters to the whole cluster (`TestAVotedGroupsJoinsAreNotRefusedWhileTheyAreNothingToTheCluster`). That tester's cluster keeps only 512 MiB, so its job, which runs several times a second, is still refused there. It does exactly what the hostile member did, and had added 3 MB of moves to 78 tiny events. That refusal is an open bug, though a lesser one than the loss, and `TestAJobThatStartsOftenIsNotRefusedWhileDisksHaveRoom` is marked for it.

**What is open.** When disks are half full and the sizes need the rest, unmatched bytes past a topic's share of a sixteenth of `retention_bytes` count again. Allowances then shrink to fit that share (`TestAnOwnGroupPushesNoEventOutOfAFullTopicOnShortDisks`), but never below 1 MiB. So on such disks events can still be pushed out by debts from before, and by a voted group's slowed joins or needlessly small commits.

| Option | Why it was not chosen, by reasoning |
|---|---|
| Check the old limit at pauses too | Voted groups, stalls and small commits would do the same |
| Never count unmatched bytes | Honest commits of 300 workers can be ten times their tiny events, and would fill disks that were sized by the manual |
| Refuse an overdrawn member's joins in a voted group | A worker that had crashed often could never handle the waiting events |
| Charge each move to the lane's new owner | A member that leaves would run up others' accounts |

**Tests.** `TestMovesOfLanesPushOutNoEventAndAreBounded`, `TestOneTopicsLedgersTakeNothingOfAnothersShare` and `TestOneMembersLedgersStopNoOthersAndNewEventsLetItGoOn` fail without the fix. `TestLedgersGiveWayBeforeTheDisksFill` shows the bound, and the marked `TestMovesOfLanesPushOutNoEventThoughDisksAreShort` what is open.

**Cost.** A topic whose ledger outgrows its events can take more than its size while disks have room. The only worker of an idle group of 512 lanes may in the end start only 16 times in ten minutes, and further starts fail with `ErrLimit`. Snapshots gain five fields. Speed was not measured.

**Found by** an independent tester of groups (a model), on real processes. It is row 3.1, with the first part of row G3, of the list of known faults.
