# One bound on what a member's callers hold

## The problem

A server bounded a member's unread answers on each channel, at 512 MiB for its clients and as much again for its admins. It bounded connections apart from those, at 24,576 for clients, 8,192 for admins and 2,048 for the broker. Nothing bounded the sum, until the server was nearly out of memory.

To measure it, one member's client and admin each opened 150 connections on each channel, and read nothing. The server filled each queue with fresh memory. This used real TLS and the real channels' limits, over pipes in one process, but no real handlers. Those pace their answers, so a real broker would take longer to fill, and may never. The figures are MiB of heap and stacks, for both ends, from one run.

| Channels | Before | Now, at once | Now, after 0.6 s |
|---|---|---|---|
| All seven that a broker serves to clients and relays | 5,053 | 1,210 | 1,060 |
| A store's `feed` and `stream` | 1,084 | 923 | 922 |
| A relay's `produce` | 533 | 922 | 922 |
| `request` alone | 1,089 | 1,177 | 1,058 |
| `query` alone | 1,102 | 1,180 | 1,036 |
| `feed` alone | 541 | 922 | 922 |

So the worst case fell to a fifth, and one channel alone can now hold more than it could.

## The design

A member has one *holding* at each server. It sums 64 KiB for each connection, large buffers, unwritten frames, and large frames that are still arriving. Its bound is 1 GiB, or 64 KiB for each connection that `max_workers` and `max_producers` call for if that is more. At the defaults the two are equal. A participant's is its allowance of connections and 24 MiB.

- A new connection is refused at seven eighths of the bound, so that frames have room. Waiting producers still give way to workers.
- Past the bound, a connection with more than the average queue is closed when it is sent more.
- The holding has four purses: for clients, admins, the broker and the admins' reserve. Only one with over a quarter of the bound is refused anything, so the thief of a client's key keeps out no revocation. The others can thus pass the bound together, and the next review closes connections of the fullest.

It replaces the 512 MiB of each channel, a participant's queue on each channel, and the three limits on a party's connections. The rule for a server that is nearly out of memory now only lowers the bound.

## Options that were not taken

- **Fixed parts for clients, admins and the broker.** A profile that has every role counts as an admin's, so a member that gives one to its programs would meet a small part.
- **256 MiB,** which the marked test asks for. At 64 KiB each, that is 4,096 connections, and the default settings allow a member 16,384.

By count, the largest member of 20,000 producers and 3,000 workers has about 5,700 and 860. That is 8,300 connections at a broker with no stores, or 14,000 if its relays are down too. Its `max_producers` of 8,192 gives it room for 17,920. That load was not run with the bound.

## What is left

- The kernel's buffers are not counted, and nor are the connections that a server dials, or small frames that wait for a loop.
- Subscriptions, waiting requests and bundles keep their own bounds, as [the manual](../../docs/costs.md) lists them.
- Work has no common account. Each channel has its own rate, and [a dear block is still charged to nobody](../bugs/groups/descriptions-outrun-execution.md).

## Tests

`TestAllThatAMembersCallersLeaveUnreadHasOneBound` is new. `TestAMembersConnectionsAreCountedAcrossChannels` filled the broker's limit of 2,048, and now fills a bound of 16 MiB. `TestMemberPastItsQueueBoundLosesOnlyItsFullestConnections` asks the same of a purse as it did of a channel's account.
