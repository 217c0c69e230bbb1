# A deleted group's ledger was missing, empty or mixed with another's

## How it showed

After a group was deleted, a search by its id failed, or was empty if its name had passed to another topic. In a cluster founded under the first rules, the id 0 gave the commits of several groups.

## The cause

Client and brokers both took the topic from the group that had the name now. A pinned id was only compared with each record's, and records of the first rules all have 0.

## The fix

An id is the height of the change that made the group, so the client finds its topic and its last height in the cluster's history of changes, and searches between the two. An id that no group had is `ErrNotFound`, and a group whose whole time is below the floor is `ErrTrimmed`. The present group's id is searched just as no id is. Brokers answer for any name. Records of the first rules name no topic, so those of a deleted group go only to a peer that may read every topic.

## The tests

`TestADeletedGroupsLedgerIsFoundByItsIDWhileItsEventsAreKept`, `TestALedgerThatIsPinnedToThePresentGroupsIDHasNoOtherGroupsCommits` and `TestRecordsOfNoKnownTopicAreOnlyForThoseWhoMayReadAll`.

## The cost

A search for a deleted group reads the history of changes first. It needs f+1 brokers of this build, and no vote. The first rules kept no history, so a group that was deleted under them cannot be found. Speed was not measured.

## A second try at breaking it

A search learnt the group's id in one request and its topic in the next. If the client was paused between them while the name passed to another topic, the ledger was empty, with no error. The client now asks again unless the configuration had one version before and after (`TestALedgerIsWholeThoughItsGroupGoesWhileTheSearchIsPaused`). That costs two more requests after a change of the configuration.

The settlement example [made no use of the id](finalise-deleted-group.md), which is mended too.

**Found by** the models that reviewed the third release.
