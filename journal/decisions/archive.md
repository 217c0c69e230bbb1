# An archive that proves itself

Banks keep payments for up to ten years, and full load is 35 TB a day. Exports dropped the signatures, and one account's year meant scanning its lane's 25 TB. [The manual](../../docs/archives.md) has the result, and [buckets](buckets.md) what it assumes of S3.

## The design

An archive keeps extracts, since those have producers' signatures and the ledger, and a [seal](seals.md) proves each. Workers would have got neither. Only the chosen side of each row was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How are objects named? | By the hash of a seal, or of what they hold | By era and number. Readers would have to know in which era each step was stored, and two archivers could put different things under one name |
| How does an archive begin in the middle of the tree over seals? | Each stored seal keeps its peaks, and hashes their root as before | The state's present peaks. Steps that were kept when it began would then need a chain of thousands of seals as their proof |
| What proves where a lane starts in a step? | The previous seal, in the same front | The count of events. A bucket could move one lane's start up and another's down, and a reader of one lane would miss an event |
| Where does a proof get its batch's other leaves? | From the lanes that the batch went to | Storing them, at 32 bytes an event that do not compress. That is a tenth more |
| How is a commit found? | Each is in the index, by lane and block of 64 offsets | Scanning the later steps, which has no end for a group that never committed |
| What shows that a proof hides no rejection? | The records straight after the commit, with their places in the tree | The worker's request. A rejection by vote has none |
| How do parts learn of each other's steps? | A signed note for each, which goes once a head has it | Reading the step back, which would have every part check everything |
| Are merged indexes deleted? | Yes, and a step that no index covers is indexed again | Keeping them avoids all races, but takes four copies, of which `verify` would check one |
| How many indexes are merged? | 16, 256 and 65,536 steps | Only the last two. Below 256 steps a search would cost a request for each |

One walk back from the open step does all catching up. It asks the broker, and below the floor the bucket. So a lost head, an old one, and steps that `archive copy` brought need no code of their own.

Zstandard's fastest level wrote about 15% faster than its default (225 to 367 MB/s against 184 to 331, in three alternating runs of three batch sizes), and stored 14.8% against 14.5%. The default stays, since the bytes are paid for ten years.

## Figures

`BenchmarkStep` has 128 MB of made-up ISO 20022 payments in 512 lanes, from a million accounts of Zipf's law. The size is that of all objects, with an index of keys, against the values alone. The speeds are for one core of a crowded machine, and leave out fetching and checking the step.

| Events a batch | Size | Write, MB/s | Read | Verify |
|---|---|---|---|---|
| 1 | 19.8% | 174 | 660 | 179 |
| 10 | 14.5% | 272 | 927 | 243 |
| 500 | 14.0% | 272 | 916 | 258 |

Its signatures are stand-ins. If real ones compressed 64 bytes worse, the first row would be about 23%. Private topics do not compress, and were not measured.

`TestRequestsFollowTheHitsAndNotTheSize` looks for a key with five events, in a lane that has others in every step. Its time is made up, at 30 ms a request.

| Steps | Indexes | Requests | A proof, with no commit |
|---|---|---|---|
| 120 | 15 | 26 | 0.24 s |
| 1,200 | 15 | 27 | 0.30 s |

That is one for the head, one for each index, two for each step with a hit, and one for each tile above those. Those two sizes happen to have as many indexes: up to 1,200 steps there are at most 33. A large index takes up to three requests. So by arithmetic a year of full load, with about 900 indexes, takes 2,700 beside its hits. No archive of that size was made.

`BenchmarkArchive` runs the real commands on a quiet machine of 32 cores. It has 4 GB of such payments in steps of 256 MiB, on four members with two stores each. Each archiver has one core and `--memory 1200MiB`, indexes keys and payees, and writes to a folder. Times are from start to exit, and each cell has three runs.

| What | MB/s | MB for each second of a core | Peak MiB of one |
|---|---|---|---|
| One archiver | 131, 133, 127 | 134, 136, 130 | 1,520 |
| Four, with five eighths of a server's `send_bytes` | 255, 306, 272 | 88, 124, 125 | 1,375 |
| Eight, likewise | 276, 301, 302 | 82, 112, 110 | 970 |
| Four, with all of it, as now | 268, 333, 328 | 98, 122, 125 | 1,323 |
| Eight, likewise | 329, 374, 362 | 91, 122, 116 | 1,162 |
| `consume --archive` | 1,128, 1,070, 1,044 | 301, 285, 285 | 517 |

A proof with its commit took 0.41 to 0.44 s at 30 ms a request, in 41 requests for 15 MB. The bucket had no limit of bandwidth.

The goal of over 400 MB/s was not shown. One relay carried the load, so one store had nearly all the bundles, and its budget was the limit. Archivers now get the whole of it while nothing is late. The two budgets were timed one after the other, and the effect on new events was not measured. At the default of 600 MiB a second, fetching alone takes about 7 of the 11 s, and the rest goes to the start, the last steps, a merge and the heads. A longer run, or a load on several stores, was not tried. The gain of the archiver's huge pages was not measured by itself.

### Why eight archivers were so slow

The server's budget allows about 590 MB/s of these payments. Three things lost the rest.

| Cause | Change | By itself |
|---|---|---|
| A read that the spare did not cover at once waited out its whole cost at an eighth of the rate, and the spare overflowed meanwhile | It ends as soon as either budget covers it | In made-up time, archivers got 274 MiB of a budget of 384, and now get all |
| A part slept for a second whenever it waited for another's step, or for a merge | After a gain it looks again at once, and then backs off from 125 ms | Two parts took 2.1 s of made-up time for 17 steps, and now take under 1 s |
| An archiver fetched all its steps together and then compressed them together, while the servers idled | It fetches one for each core at a time | Not measured |

Eight archivers then ran alternately before and after, on the benchmark's data and a quiet machine. The servers were started anew for each run, so the figures do not compare with those above.

| MB/s | First | Second | Third |
|---|---|---|---|
| Before | 304 | 303 | 320 |
| After | 399 | 365 | 377 |

**So over 400 MB/s has still not been shown.** The budget accounts for about 6.8 s of these 10 to 11, and the last step's compression for about one more. A larger `send_bytes`, a longer run and a load on several stores remain untried.

## What went wrong

- **A merge changed a page that the scan still compared with the next.** Where one term lay across two pages, a sound index passed for a damaged one, and was made again for ever, in silence. No test had such a term, and the first run with 2 GB hung. The test now has them, and a rebuilt index is logged.
- **An archiver kept its head in memory when the bucket's was gone,** and went on claiming. A bucket that has lost its head may have lost everything, so it now starts again.
- **`--until-end` ended well** with an archive that it had refused to claim, since only the round that stored the head knew of that.
- **A holder of only later topic keys could not search,** because an old cluster file cannot tell a former key from a missing one.

Four archivers in three parts ran for two minutes under load, with a retention of two seconds. Each was killed every few seconds, and a third of the time frozen for 13 s first. All 25 runs of `verify` passed, and the archive had all 311,801 events. The kills left 43 notes and 12 small indexes that nothing names, and nothing removes those.

## Left undone

- Nothing can prove the steps before a seal whose hash is lost from a later root. So if whole steps are voted lost before any archive has them, a new archive must begin.
- Events from before the fifth rules could be proved by their lanes' running hashes and the chain of seals. That would be a third form of proof, for one upgrade.
- A head that is made again, or indexes under another's signature, take a reading of every step.
- An archiver's signature counts offline until its CA is retired, since cluster files have no revocations.

## Copying a head

`archive copy` replaces the target's head only by one that leads to every step that the target had, and only once the target has all that the new head names. Otherwise the target's archiver takes in the copied steps that adjoin its own. For `archive verify`, a topic that had unlisted the archive must reach to within five minutes of that.
