# Cuts, groups that end, and rejecting by vote

One mechanism serves a group's end and a rejected event: a grant names the first offset that its owner may not handle.

## The problem

An operator had no tool for two ordinary days. At the close, banks must agree on which payments belong to the day, and know when a group has settled them. And one event that crashes every handler stopped its lane for good, since `Reject` needs a handler that survives it.

## A cut

Block time already divides every lane between the same two blocks, so `Client.Cut` only waits for a block of that time and asks for the offsets. It gives no height. History has the heights of blocks with events, and any in between would do, so members could have got different heights for one cut.

## Rejecting by vote

| Option | Outcome |
|---|---|
| Execution passes the event once the lane is committed up to it | A handler that crashes on a batch never commits the events before the poison, so the lane never gets there |
| Workers are told, and list it as rejected in their own commit | The ledger would show a worker's word for the members' vote, and a Kafka consumer would still be sent the event |
| Take the lane from its owner at once | Two handlers could then run in one lane, which only a deadline may cause |
| **The grant ends before the event, and execution passes it while the lane is vacant** | Chosen. It costs up to two ordinary handoffs, and brokers refuse a commit past the grant |

If the owner at the time of the vote commits the event before it gives the lane up, the event was handled, and the ledger says so.

The votes are in the configuration, which cannot know what is committed. So a group keeps its last 64, and a proposal that adds another shows which one it drops.

## A group that ends

Its lanes end there for its lag and for the stall rules. A lane that is committed that far waits, as a paused one does, so nobody fetches it and retention passes over it. The end cannot be moved, since retention may have taken the events after it.
