# A member that could only read a topic erased it

**How it showed.** A member paused and resumed four groups of its own. Each time added a record for every lane, and all 1,000 events of a topic of 8 MiB were gone in 20 s. Joins in a voted group did the same, so a job that starts once a minute could too. One member could also use up the allowance that all own groups shared.

**Cause.** Every record counted toward the topic's size, as did the 8 KiB or more of a step that held only records. [The earlier limit](own-ledger-erases-topic.md) was checked only at joins and commits of own groups, and even within it, records pushed events out of a topic that was nearly full. They also took from other topics' shares of the cluster's size.

**Fix.** Under the sixth rules there are two parts, both in `core/state/ledgers.go`.

1. Records, and steps with no event, count toward a size only as later events match them: a byte of events matches one for each voted group, and at least one. That holds wherever a record comes from, so no entrance can be forgotten. Only a writer can make events pass the size, and beside one group they keep at least half of it.
2. Disks are guarded by an account for each member and topic, which new events pay off in equal parts. An own group is charged for each record as it is made. Its joins, pauses and commits are refused when its member is overdrawn, and its sessions end at twice that. In a voted group, a join or pause is charged the moves that it may cause, and an overdrawn member is slowed to 1 MiB in ten minutes.

The tester's case now keeps all 1,000 events, and the topic stood at 2.4 MB after 75 s.

**What did not work.** Events first matched byte for byte, however many groups there were. An independent tester then saw eight honest groups with small events keep 168 MiB under a size of 32. A voted group's joins were first limited by the topic's size alone, and the same tester's 78th run of an honest job was refused. They are now limited only once the debt matters to the whole cluster (`TestAVotedGroupsJoinsAreNotRefusedWhileTheyAreNothingToTheCluster`). That tester's cluster keeps only 512 MiB, so its job, which runs several times a second, was still refused there, with 3 MB of moves on a disk that had many gigabytes free. So a member may now also owe an equal share of the room that no size needs, up to `retention_bytes` in all (`TestAJobThatStartsOftenIsNotRefusedWhileDisksHaveRoom`). Such a job does exactly what the hostile member did, so some limit must stay.

**Short disks.** At first, all unmatched bytes counted again once disks were half full and the sizes needed the rest, so there slowed joins still pushed events out. The mistake was to treat two things alike. A voted group commits each event once, so its commits are bounded by the events, and are part of the size as the manual always said. Moves, padding and own groups' records are *churn*, which no event needs. Churn now has a tally of its own, and never counts unmatched, on any disk. Instead, once it takes room that the sizes need, an overdrawn member loses its slow rate too, unless events wait in a lane that is vacant or late. Lanes that are let go unasked, and padded commits, were two more entrances, and now go on the same account.

On short disks, commits that are needlessly small still counted, [until the seventh rules](../../decisions/short-disks.md). They are the same requests as those of honest workers with slow handlers, so refusing them would stop such a group, and not counting them would fill disks that were sized by the manual.

| Option | Why it was not chosen, by reasoning |
|---|---|
| Check the old limit at pauses too | Voted groups, stalls and small commits would do the same |
| Never count unmatched bytes | Honest commits of 300 workers can be ten times their tiny events, and would fill disks that were sized by the manual |
| Refuse all of an overdrawn member's joins in a voted group | A worker that had crashed often could never handle the waiting events |
| Charge each move to the lane's new owner | A member that leaves would run up others' accounts |

**Tests.** `TestMovesOfLanesPushOutNoEventAndAreBounded`, `TestOneTopicsLedgersTakeNothingOfAnothersShare` and `TestOneMembersLedgersStopNoOthersAndNewEventsLetItGoOn` fail without the fix. So do `TestMovesOfLanesPushOutNoEventThoughDisksAreShort`, `TestOnShortDisksNoCommitPushesOutAnEvent` and `TestLanesThatAreLetGoUnaskedStopBeforeTheDisksFill`. An earlier test, that ledgers give way before the disks fill, could pass only by the loss of events. `TestMovesOfLanesStopBeforeTheDisksFillUnlessEventsWait` has taken its place.

**Cost.** A topic whose ledger outgrows its events can take more than its size while disks have room. If another program then fills them, that churn stays until its age, new events or a vote for a shorter age, and appends may wait meanwhile. That earlier test, `TestLedgersGiveWayBeforeTheDisksFill`, shows this cost, so it stays as a marked one. Passing it with no loss would take steps that can drop their moves and keep their events. The only worker of an idle group of 512 lanes may in the end start only 16 times in ten minutes, and further starts fail with `ErrLimit`. Snapshots gain five fields. Speed was not measured.

**Found by** an independent tester of groups (a model), on real processes.
