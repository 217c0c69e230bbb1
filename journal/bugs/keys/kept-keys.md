# The copy of the newest keys was heeded too little, and too long

Clients keep the changes of keys that they have seen in `cluster.toml.newest`. Trying to break that found these faults.

| How it showed | Cause | Fix |
|---|---|---|
| After brokers were restored from backups older than a change of keys, `recover plan` missed the changed broker and planned for block 0, and `recover sign` failed. Clients would have kept the lost keys for good, and exported them | The copy only ever moved forward, and every command started from it | Recovery and export start from the cluster file itself. A client replaces the copy with an earlier one once f+1 brokers tell of a recovery that is later than the copy |
| `verify` passed a proof under replaced keys, though a client had kept the change beside the same file | It did not read the copy | It does |
| A damaged copy put a client back on the replaced keys without a word | Any error was taken for a missing file | It is an error that names the file |

A recovery that is only written in the cluster file does not unseat the copy, since anyone who hands out an old file could add one. None of this needs a vote.

**Tests.** The scripts `lost-keys` and `newest-keys`. Without the fixes, each stops at its first row.

**Cost.** An export that finds the brokers behind the copy makes an ordered read, and so needs a quorum. A client learns of a recovery only from brokers whose keys it trusts, so if a recovery gave up the keys of all but f, its copy must be deleted by hand. Speed was not measured.

## A client that can keep nothing

A client that could write in neither place, or came from `DialWith`, trusted replaced keys again at each start. One liar and one leaked key made it take an event that the cluster never had.

Such a client now believes nothing until 2f+1 brokers have said, under the keys that it has by then, that they know of no later change (`client/confirm_keys.go`). It follows any change that one of them shows, and asks again. `Dial` decides by whether either folder may be written to. This needs no vote, and works with brokers of earlier releases.

The tests are `TestAClientThatCanKeepNoFileTakesNoEventFromReplacedKeys`, `TestAClientThatCanKeepNoFileFollowsAChangeOfKeysAndGoesOn` and `TestAClientKnowsWhetherItCanKeepAChangeOfKeys`.

The cost is one more connection to each broker at the start. Such a client cannot begin to read while fewer than 2f+1 brokers are up, though it goes on with f+1 once it has begun.

Whoever has 2f+1 of the keys in its file can still mislead it. A tester showed on real processes that f+1 are enough beside f honest brokers that have missed the change, since those truly know of none. `TestAClientThatCanKeepNoFileIsNotMisledBesideABrokerThatIsBehind` shows it, and is marked as a known bug. To ask more than 2f+1 would let f silent members stop every such client. So the bug is narrowed, not closed, and [no client can help that](leaked-replaced-key.md), since to it each start is the first. Refusing to start at all would stop every program on a read-only disk.

## A full, discarded or copied folder

A client whose folder was full forgot a change, and the next one skipped the check with a quorum. A client that fails to keep a change now backdates its files, which takes no room, and a full folder counts as one that can keep nothing. `TestAClientThatCouldNotKeepAChangeOfKeysMakesTheNextAskAQuorum` shows it. The user's spare folder is now synced when it is made.

A folder that was thrown away and made again from an old file looked newly confirmed, as did any copy, since the file's time of change stood for its date. The date is now the first line of an export and of a kept copy. It is a comment, since the fifth release refuses a setting that it does not know. `TestAClientWithANewCopyOfAnOldFileTakesNoEventFromReplacedKeys` shows it. A file from `setup` or from an earlier release has no date, so its first client needs a quorum, and `touch` no longer lets a reader start in an outage.

## Why no fix can exist for a client beside brokers that are behind

Take four brokers, and a client whose files are from before any change. In the first run nothing has changed, and broker 0 is silent for good. In the second, broker 3's key was replaced and has leaked, broker 2 lies, broker 1 has been cut off since before the change, and broker 0 is out of the client's reach. Brokers 1 to 3 can send the client the same bytes at the same times in both, and its files and clock are the same. If it refuses or waits in the second run, it does so for good in the first, where one silent member then stops it. If it refused every file past some age, the same two runs would fit within that age.

An independent reviewer (a model) tried leases for brokers (the liar and the leaked key renew them), keys that evolve, and changes that wait for every broker (one silent member stops them), and found no fix.

**Found by** a model that tried to break an earlier fix.

A client that has missed a change of keys has since moved from the known issues to [the manual](../../decisions/limits.md#a-second-list).
