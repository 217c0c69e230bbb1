# An upgraded cluster that had admitted a voter could not be recovered

**How it showed.** A cluster that was founded before the fifth rules voted to admit a voter. From then on every export succeeded and lacked all later changes, `setup join` refused the export, and every broker refused every recovery plan.

**Cause.** The chain does not show an upgrade, so its last configuration had no roster written down. `CheckVote` made the admission again on that, and took the founders to be all the members, the newcomer too. Nobody could follow the link, and brokers dropped it and all later ones without a word. Its votes are in no checkpoint, so it could not be made again.

**Fix.** `CheckVote` starts from the roster in force. Three more changes mend the clusters that are in that state:

- A broker whose chain lacks its synced configuration signs that in its pings. A quorum of the voters at the chain's end make a *restatement*, which is a link like any other. So many could as well open an era with any members, so it takes no new trust. It needs no agreement, and so works in a stopped cluster.
- A broker takes a plan that has what its chain proves, so one backup is enough. The opening keeps the backup's later contacts, and the broker still wants a quorum of those.
- An export waits until it has every change that its client has heard of, and otherwise fails.

**A bug in the fix.** A new client saved the mended chain in `cluster.toml.newest`, and every client of the fifth release that shared the file then refused to start. An independent tester (a model) found that. Under the fifth rules, the sixth release put such a chain in `cluster.toml.newest-mended`. Later ones only read that file, so `TestACopyThatTheSixthReleaseKeptOutOfTheFifthsWayIsStillRead` has replaced `TestACopyThatTheFifthReleaseCannotFollowIsKeptOutOfItsWay`.

**Another,** which CI showed. In a cluster that an earlier release had recovered, brokers could restate the new rules just before the upgrade opened its era. Clients take a link of that first era for given up unless its approvals name the recovery, so they never got past it. Brokers now wait for the opening. `TestNothingIsRestatedBeforeAnUpgradesEraOpens` shows it.

**Not chosen.** Reading the lost links out of vote logs works only until those are trimmed. Letting any later link skip the lost ones needs a vote, which a stopped cluster cannot hold.

**Tests.** `TestAnyLifeLeavesAClusterThatCanBeExportedJoinedAndRecovered`, `TestBrokersRestateAConfigurationWhoseLinksAllHaveLost`, `TestOneFolderWithLostLinksIsEnoughForARecovery` and `TestOnlyAQuorumRestatesAConfiguration`. The first also found that a client could not follow a step of a change of voters, if the chain had dropped a participant's change of CA before it. A step no longer depends on participants' keys.

**Cost.** A client of the fifth release can follow neither link. If its file is over a day old it then waits, so such a cluster must upgrade its clients with its brokers. A restatement takes a quorum of the last proved voters with their keys of then. A cluster that has removed more than f of them since cannot be mended.

## An argument that no fix can exist for those two

`TestLostLinksAreMendedWithoutAQuorumOfTheVotersOfThen` is marked. `TestTheFifthReleaseCanFollowAChainWhoseLinksWereLost` was too, and has no successor, since that release's programs are no longer served.

Whoever has the old cluster file knows only the keys of then. If more than f of those are destroyed, all that can still be signed could also be signed by a thief of fewer than a quorum's keys, in a cluster where nobody has left. To accept it would let that thief lead every client to other voters, and to refuse or wait is what happens now. Such a cluster goes on running, and `recover export` reads its folders.

The fifth release follows a change of voters only by making the vote again, with the fault above, and its programs cannot be changed. The only other link that it takes is a recovery's certificate. To make one unasked would take the admins' signatures, and stop Kafka clients, and to show it no link would leave it trusting voters that have left.

An independent reviewer (a model) broke this for the fifth release: on paper, a recovery's certificate that the admins are asked to sign is a link that it follows, and stopping Kafka clients once is only a cost. So it is open. An independent reviewer (a model) tried old vote logs and the present voters' word for a client that has only the old file, short of handing it a new one, and found no fix.

**Found by** an independent tester of members and recovery (a model), on real processes.

What the fifth release left has since moved from the known issues to [the manual](../../decisions/limits.md#a-second-list).
