# One stuck group stopped every topic

## How it showed

A member never committed in its group and went on writing to that topic. The disks filled, and no topic took an event.

It was also read, and then reproduced, that the reserve runs out afterwards. With a checkpoint every second and 512 lanes, a cluster with disks of 48 MiB could not approve a proposal ten minutes after it had filled.

## Cause

A full disk refuses every bundle, and cannot tell topics apart. Checkpoints went on falling by time, and each left a chapter in the reserve.

## Fix

Under the fourth rules, reports say how much room a disk has, and execution takes the figure of f+1 brokers. A topic that keeps expired events for a group takes no batch once that room is under what the other topics may still use, plus an eighth of `retention_bytes` and two checkpoints. No topic is held back while the room exceeds all that is kept. One that is past only its age is held back only when the room is also under an eighth of that. The batch's sequence stays unused, so its producer waits and sends it again each second.

Once f+1 disks are down to their reserve, no checkpoint falls by time unless it would file or free something.

## Tests

`TestOneMembersStuckGroupStopsNoOtherTopicsAppends`, `TestAHeldBackTopicTakesItsWaitingEventsOnceItsGroupHasGone` and `TestAClusterThatHasLongBeenFullCanVoteToFreeItsDisks`.

## Cost

It needs the vote. A producer's sends stay in order, so those to other topics wait behind a held-back one. Producers of earlier releases try again up to four times a second. A group's outage can be ridden out for less long where there are several topics. The room travels in the report's `bundle_bytes`, since a report with a new field would count for this build and not for older ones. Speed was not measured.

## Checkpoints that had nothing to file

A checkpoint still fell every 4,096 blocks, and after enough bytes of whole blocks, because vote logs are freed only at one. Each left a chapter that named every lane. With disks of 48 MiB and 4,096 lanes, a hundred refused requests of 500 KB left the cluster unable to approve a proposal.

Under the fourth rules, once f+1 disks are down to their reserve, a checkpoint that would neither file nor free anything ends no chapter. It holds the summary of the empty chapter so far, marked as unfinished, and that chapter goes on. So the chain that repair and recovery rest on has no new kind of link, and such checkpoints leave nothing behind. To replace an empty chapter by the next was weighed and not built, since a recovery can go back to a checkpoint whose chapter would be gone.

`TestAFullClusterCanVoteToFreeItsDisksAfterAnyNumberOfCheckpoints` failed before that. `TestBrokersRestartAndRefillFromACheckpointThatEndsNoChapter` restarts one broker and empties another at such a checkpoint, with and without stores.

## Joins and commits used up the reserve

Joins, moves and commits leave records, and a checkpoint after any record must end its chapter. Their allowance was a rate, and did not count chapters. So a member that joined a group between large requests used up the reserve in under two minutes, and workers that came and went did so slowly. The same went for the reserve of inodes.

Under the fourth rules, a broker that is down to its reserve reports how much of it is left, in the same field as its room. The figure falls to nothing as its last inodes go. Execution takes that of f+1 brokers.

- It keeps back four chapters and one move of each lane that has workers. The rest is spare.
- It counts what each member has taken since the reserve was last whole, with a whole chapter for the first record in one. A join or commit is refused if its member would then have taken more than is still spare. Two hostile members so leave a third, with which the others can drain the group.
- Lanes that stall move with no request. So once nothing is spare, all sessions end with the cause `full`, and no record can follow but those of a vote.

`TestAFullClusterCanVoteToFreeItsDisksAfterAnyNumberOfJoins`, `TestAClusterWithNoInodesLeftCanVoteToFreeThemAfterAnyNumberOfJoins`, `TestHostileMembersLeaveTheOthersPartOfTheReserveToDrainWith` and `TestLanesThatGoOnStallingLeaveTheLastOfTheReserveForAVote` each failed without it.

The cost is that commits no longer go on for as long as a byte is left. The ledger must keep each record and a disk is finite, so something has to be refused. If every member's workers use up their part before the stuck group commits, only a vote or more disk frees the cluster. One honest broker whose reserve is nearly gone can stop commits beside f liars, as it can stop appends.

A tester, a model that did not write the code, then found five faults in this on real processes.

| How it showed | Fix | Test |
|---|---|---|
| Disks filled 55 MB after a checkpoint, and every session ended with the reserve whole. Execution took the bundles since then from what was left, though they were on the disks already | It takes only the index and the records | `TestEventsSinceTheLatestCheckpointTakeNothingFromTheReserve` |
| The ballast for history stopped growing at half its size | It grows to within a sixteenth | `TestTheBallastGrowsToHalfOfThatForVotes` |
| One member took 51 of 64 spare inodes, since its part was counted in bytes | A report says when inodes are what is short, and a chapter then counts for a sixteenth of what is spare | `TestOneMemberLeavesTheOthersPartOfTheLastInodes` |
| With 30 small topics, a vote freed nothing. The oldest chapter needed an extract of each, and 16 inodes were kept | One more is kept for each topic | `TestTheInodesKeptForAVoteSufficeForAnExtractOfEachTopic` |
| Extracts took the last inode, so no checkpoint could follow a second vote, and execution stopped | Extracts leave eight | `TestExtractsLeaveTheInodesThatAnotherVoteNeeds` |

A member now gets about ten chapters out of the last inodes. If several chapters each hold many topics, their extracts take more inodes than the chapters give back. A vote then has to let those topics' events expire too, or the disks need more inodes.

A tester then found that a topic's inode was still kept once its extract had taken one, so with 60 topics joins were refused early. An inode now counts as kept only for a topic that has something in a chapter and no extract of it, which the last chapter's seals tell. `TestAJoinIsLetInAfterManyTopicsHaveTheirExtracts` failed before that. A broker that lacks its last chapter still counts every topic.

That fix let one member end every member's sessions, as a tester showed on real processes. The member's share was reckoned on the inodes of topics that had nothing in a chapter. Its joins in 60 such topics then made them all count again, and it paid only for the records' bytes. So an inode is also kept for each topic that has a group, and no join or commit can raise the count. `TestOneMembersJoinsInManyTopicsLeaveTheOthersPartOfTheLastInodes` failed before that.

What is left is the early refusal where about 50 topics or more each have a group, and have had their extracts made while no inode was free. A join in each would call for another extract, so those inodes are needed. To lend them, execution would have to charge a topic's first record as an inode, and reports give it only bytes. That was not tried. A broker now holds two spare files for each topic instead, and `TestAJoinIsLetInAfterManyTopicsWithGroupsHaveTheirExtracts` passes.

Fullness was at first judged by the reports of each block, so [a leader could hide it](hidden-full-disks.md).

**Found by** the models that reviewed the third release.
