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

**Found by** a model that tried to break an earlier fix.
