# A group that is made again under its name

## The problem

Deleting a group and making it again is the only way to move its offsets. Epochs then began again at 1, so a store that fences by epoch
refused all work. The ledger listed both groups' commits as one history, and a running worker joined the new group even if its topic was another.

## The choice

A group's id is the height that made it. Replicated state keeps one small entry for each deleted name, with its highest epoch and
version, and the next group of that name goes on from there. Only a vote adds such an entry. The client reads the ledger from the id's
height on, so brokers' answers did not change. A reader whose place is in the earlier group's time gets an error, since going on would show
it an offset for the second time.

The first rules kept nothing of a deleted group. But they raised an epoch at most once a block, so the height of the upgrade is above
every epoch that they gave, and one entry with that height stands for all their names. Their records carry no id, but each group began by
granting lane 0 in epoch 1, so the client looks for the last such move. It does so only among records from before the upgrade.

## Rejected on paper

- **Start every new group's epochs at its height.** It needs no state, but a description now settles pending changes first, so an epoch can
  rise more than once in a block.
- **One ledger for a name, crediting each offset to its first commit.** Someone who moves offsets back wants the events settled again.
- **Show a description in mid-change, with a version of its own.** A handoff would then show a vacant lane that no worker ever saw.

## Which error a deleted group's worker gives

One audit in several saw such a worker stop with another error than `ErrNotFound`. Its sources had denied its fetch before it heard that its
session had ended. With its connections broken during the deletion, that happened in 8 simulated runs of 8.

Sources could answer "not found" for a missing group. I rejected that on paper: f+1 must give the same refusal, older brokers would still deny, and
a source cannot tell a group that was made again. So a denied fetch ends the session, as a denied commit did already, and the next join gives the cause.
