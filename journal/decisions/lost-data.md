# Members vote events lost

## The problem

If the state survived but every copy of a bundle was damaged, readers waited at it for ever, no backup could finish, and [no later history left the disks](../bugs/disks/lost-event-holds-disks.md). No broker can know by itself that no peer has a copy, so the decision must be the members'. (A bundle that nobody has executed is [a recovery's](eras.md) to give up.)

## What the vote names

| Option | Why or why not |
|---|---|
| Bundles, by hash | Small, but only a broker's index turns it into offsets. It cannot name a lost extract, which takes its index with it, and no admin can read it |
| Offsets, in a new part of the state | Homes, backups, exports and the feed would each need a new way to learn of it |
| Offsets, in the topic's configuration | Chosen. Proposals, rebasing, history and every process's `Trust` carry it already, and execution does not change at all |

The price is a bound: 6,000 ranges fit in a proposal. One lost place takes a range in each lane that it touched.

**Each range has the running hash before it.** Our first plan was that a batch's digest would be enough. It proves the other events, but not their rows' running hashes, which are proved backwards from the step's end and stop at a hole. A lying peer could have had an honest broker sign false heads. Hashing every row into the seal would cost each event another half block of SHA-256. Taking the word of f+1 peers was simpler, but one backup would no longer have restored a cluster. So the vote has the hash, and f+1 brokers must give it. For a lost extract it has the seal before it, likewise.

A step that began before the fifth rules has no digests, so there the word of f+1 it is. After a restore from a single backup, such an extract stays at that one broker, and only an export reads it.

**Nobody can judge such a proposal by reading it,** so `proposal approve` asks the brokers. A broker lists only what it has failed to fetch, and only while all its stores are connected. The command wants every broker's word, so that one copy anywhere stops it, and `--without` keeps f liars from vetoing it.

## How readers are told

**After the vote no broker serves the offsets, even one that has them.** Otherwise two readers could differ for ever by their choice of sources. A reader that was quicker than the vote has the true event, and any other is told.

| Option | Why or why not |
|---|---|
| A lost entry in the stream, which jumps to the next running hash | A later head would no longer prove the events before the jump, so one source could forge those |
| End the subscription, commit up to the hole, and open another past it | A Kafka consumer that commits every so many records would wait for ever |
| The source stops and says so, and skips once the consumer has f+1 such words | Chosen. The receipt runs on across the hole, so vouchers and commits are unchanged |

A lost event is a record with an error, like one that cannot be opened. So workers, the gateway and the ledger needed no new path. Execution could have listed the offsets in the ledger itself, but it cannot know whether the worker had them before the vote.

## What is left

- The unit is a bundle, an extract or a chapter. The same flipped bit in each copy lost all 2,937 events of a bundle in one trial, though the others' bytes were still on the disks. Keeping parts of bundles would change the stores and repair throughout, and was not built. One bit has since been mended from the checksum, and copies with different damage are [pieced together](../bugs/archives/limits-of-lost-data.md).
- A bundle with no kept event has no offsets to vote on. A broker gives it up after some rounds in which every peer was connected, and a backup at once.
- Damage is found by reads and the scrub. In one trial the vote came before the second of two damaged bundles was found, and a worker waited for a second vote.

## How damage is found and mended

A pass of the scrub ends within any retention of over a minute, but slows to 20 MiB/s while new events are held up, and pauses for up to 30 s beside [a sweep](../../docs/overload.md). A broker fetches whatever is damaged or missing from its peers. If none has a sound copy, it gathers the damaged ones, and looks for a mixture of them that has the right hash. One that is empty or far behind takes a checkpoint whose hash f+1 peers have signed. That hash proves all earlier history, so no peer is believed. In a copied folder, history behind a gap is served only once that is filled or voted lost.

A broker, store or backup syncs every file of its folder as it opens it, so a copy that was just moved or restored survives a power loss before anything counts on it. On Linux, it syncs the whole file system instead if the folder has thousands of files.
