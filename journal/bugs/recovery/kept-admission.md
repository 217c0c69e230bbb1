# A recovery keeps a member whose admission it gives up

The check of a candidate is open, and the rest is [documented behaviour](../../decisions/limits.md#a-second-list).

**How it showed.** After a recovery from a backup that was older than an admission, the newcomer was still a voter and a reader. And a candidate becomes a voter on its own word that it has all history.

**Cause.** An opening takes the roster from the newest configuration, on purpose, and the manual promises that. The right to read open topics comes with it.

The newcomer is also dropped from writers and groups, of which nothing told. `recover apply` now names it, from the change that the opening recorded, as the script `recover-lost-admission` shows.

**Tests.** `TestARecoveryThatGivesUpAnAdmissionLeavesTheNewcomerNoRightToRead` and `TestACandidatesBareWordOfItsHistoryDoesNotSeatIt` are marked.

## An argument that no fix can exist

A quorum voted for the admission, and its proof is in clients' files. Let more than f newcomers take the places of voters that leave, and destroy their keys as they must. A recovery from an older backup that went back to its voters could then never gather a quorum, and to refuse or wait would leave the cluster stopped for good. Even one that dropped only the last newcomer could lack its quorum, or lower f below the number of liars that the members had allowed for. So the newcomer stays a voter. A voter stores every open topic in the clear, so to take it off the readers would hide nothing, unless the recovery made those topics private, for which nobody voted.

A hostile candidate can fetch whatever a check asks for from a peer, or pass the check and then delete all. The others see the same as from an honest one, so they admit both or neither. It is one of the f, and a change of voters waits for a quorum's word, so f+1 honest ones have the history.

An independent reviewer (a model) broke this: on paper, a plan that a quorum of both rosters signs could drop the newcomer wherever enough old voters remain, and a candidate could have to answer for events drawn at random, though nothing can make a hostile one keep them. So it is open. The check of a candidate was not built. In an attempt at the other, an opening kept its backup's members whenever the plan had more, with no second quorum. The first marked test passed, but 58 of the 60 seeds of `TestAnyLifeLeavesAClusterThatCanBeExportedJoinedAndRecovered` failed, so it was dropped. To drop the newcomer would break the promise that no recovery gives up a change of keys which its plan's file has.

**Found by** the model that wrote changes of voters.
