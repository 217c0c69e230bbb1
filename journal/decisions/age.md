# A week of history

A day at 400,000 events/s leaves about 138,000 chapters, and a week a million. Every earlier figure came from a cluster that was a minute old. A first trial added that many names, with no files, to one walk. The p99 of four brokers at 2,000 events/s rose from 25 ms to 180 for a day, and to 932 for a week.

## A past for the lab

| Option | Outcome |
|---|---|
| Run a cluster until it has the chapters | Hours, even with a checkpoint in every block |
| Write the files by hand | Quick, but a second writer of each format, and no state that fits them |
| **Drive the real state machine and storage, once for all members** | Chosen. A day takes 42 s and 1.8 GB on three cores, and a week 7.5 minutes and 13 GB |

The cluster is founded with `checkpoint_bytes = 1`, so each block ends a chapter, and its last blocks vote the setting back. The old events are in a topic of four lanes, since a chapter lists each lane that has had an event, and 512 would take 24 GB for a week. Members share chapters and places by hard links. Segments are copied, since they are written again.

These chapters have 1 KB, where real ones have 14 MB, and the past has a dozen segments, where a store's week has 40,000. So the lab shows what follows the number of chapters, and not what follows their bytes.

## What grew

| Cost | When | Now |
|---|---|---|
| The search for gaps visited every chapter | Ten times a second on execution's loop, for each status, and for each gap that was filled | It goes by runs |
| Each new chapter copied four lists of all chapters | At each checkpoint, and for each chapter of a refill | One path of a tree |
| A store walked the chapters that its voter had named, and a voter the extracts that it had yet to check | Each tick | Sets that are cut at their ends |
| Each file was opened and synced, the folder was listed five times, and names were parsed by `fmt` | At a start | One listing, and from 4,096 files on, one `syncfs` |
| The census had a map for each chapter, and a broker's read each chapter's table for its sizes | For hours after a start | One map with no pointers. A broker's places have the sizes, which retention already counted |
| Every segment was copied and visited twice, under the lock that appends need | Each tick | Trim sees only those that no chapter keeps. The weighing for compaction rests a tick for each 512, and holds no lock |
| Each released segment moved the whole list, and each append summed those released | At expiry | The shorter side moves, and the sum is kept |
| A backup listed its folder for every four files that it removed | At its end | It counts them in memory |
| Every chapter was read to tell which loose bundles had been ordered | After a recovery | From the newest, until each stream has passed its lowest bundle |
| Each step of a search by time hashed a piece of 1 MiB, for each lane | `topic cut` | Checked pieces are cached |

**The sets of chapters** are B-trees whose versions share nodes. Each node knows whether its keys follow each other, and a digest of them. So "how far down do the places match the chapters" is a binary search over sums. Two other designs were weighed, and not built. Sums that are kept up as things change need hooks under three locks, and one missed hook calls a damaged history whole. Slices with spare room at both ends stay quadratic in a refill, which inserts near the front. The digest is there because places of a history that a recovery gave up can span the same heights.

**Old indexes are not merged.** A million names cost a start about 2 s of one core and 200 MB, so the number of files is not the limit.

## Figures

Four members with two stores each, and all clients, shared three cores of a busy machine, with their files in memory. The load was 2,000 events/s for 18 s. Each figure is one run.

| History | p99 before, ms | After | Start until it votes, before | After | Peak memory of a member's three servers |
|---|---|---|---|---|---|
| None | 90 | 79, 118 | | | 0.5 GB |
| A day | 799 | 92, and 110 once the stores had answered | 9 s | 2 s | 1.0 to 1.1 GB |
| A week | Nothing was acknowledged | 111, 137, 163 | 80 s | 7, 7, 11 s | 1.4 to 1.5 GB, and 8.9 before |

All twelve servers started at once, so each had a quarter of a core. With a week, a broker held 0.4 GB and a store 0.35. The tree alone brought a day's p99 to 192 ms, and asking the stores in bulk did the rest. The changes to segments and to the census were not timed.

A day is within the spread of a new cluster. A week is not: in all three runs the stores were still being asked, and each took 0.17 of a core where a new one takes 0.12. About half of that was the scrub, which goes through tiny chapters at its least pace.

With a day, and 300 events/s beside them, a wiped member refilled 115 chapters a second, a first backup fetched 80, and expiry removed 40, which is its set pace. None was run to its end. The first two are round trips for each chapter, which a real one's bytes far outweigh. A cut at 20 hours back took 0.3 s.

`topic cut` over 512 lanes, among 2 million events in chapters of 45 MB, took 11.0, 9.0 and 8.6 s. On the same folders it now takes 0.23, 0.22 and 0.29 s, with the same answer.

A wrong guess: the report's memory for "the busiest broker" tripled, and was put down to a peak that it inherited from the lab. That figure includes the member's stores.

## Asking the stores

A voter keeps only in memory that its stores have a chapter. So after its start, or a store's, it asks about each again, and until then counts it as missing. That read each chapter's table and searched all gaps, one chapter at a time. It now reads only summaries, asks about 32 at once, and rests three times as long while events come. On those three cores, each member got through 3,000 chapters a second when idle, and 1,000 under load.

At first it did so from nine chapters on. That moved the timing of `TestExtractsAreMadeWhileStoresAreWipedRolledBackAndDrained`, so that one store made two segments of 8 MiB and passed the test's bound, though nothing had leaked. It now takes a full step of 32, and the test is unchanged.

### One number for many chapters

That still took a round trip and three files for each chapter, at every start and whenever a store reconnected. Now each bundle has a weight of 64 bits that looks random, and a chapter's weights add up to the digest that the tree already has of its key. A store answers for a range with the sum of what it holds. The sums of the listed stores come to the voter's digest only if each bundle is at just one of them, so the voter reads no file. After a survey of 32 that finds all whole, it asks about twice as many at each match, up to 8,192, and half as many at each miss. It surveys where that ends.

| Option | Outcome |
|---|---|
| One call that lists each chapter's bundles | Not built. Both ends still read a file for each chapter |
| Ranges of whole chapters | Of no use, since a chapter's bundles are spread over all stores |
| A digest in the store's restart file | Not built. After a restore over the same names, or a copy of a running store, that file can be newer than the places, and would vouch for what is gone |
| **Sums that a store takes from its files, and keeps in memory** | Chosen |

These are for a day's chapters in memory, with four idle members of two stores each on four cores. Each is the time from a start, after a kill, until `status` showed nothing missing. It was first asked after a second.

| What started | Before | After |
|---|---|---|
| A broker and both its stores | 21.8 s, in one run | 4.1, 5.8 and 5.6 s |
| A broker alone | Not timed, but the same questions | 1.2, 1.3 and 1.2 s |
| One store | Likewise | 3.7, 5.1 and 7.8 s |

A week, and the p99 meanwhile, were not measured again.

**Some of this still follows the history.** A store reads each places file once after its own start, and `TestAStoreThatHasJustStartedConfirmsItsChaptersWithoutReadingEach` is marked for that. Three cases are surveyed as before: stores of the sixth release, which give no sum; chapters with a bundle at two stores, as after a refill while one was away; and every chapter of a cluster that was ever recovered. Weights go by heights, and there only a hash tells two histories apart.

A wrong guess: the 6% of a voter that `Lacked` took in an overloaded run was thought to be this walk. It is the reading of all a chapter's rows, to name the events of the bundles that it lacks. It did so even if the stores had just answered that none was lacking, and now does not. One such voter had fetched no bundle in the whole run, so that was probably its case. The gain was not measured.

## What else still follows the history

- **A Kafka look-up by time** read all that came before its answer. It now goes by [leads](leads.md), except in history from before the seventh rules.
- **A backup** reads all of itself back at each run, and **a copied or restored folder** is read whole before its broker starts. Both are promises.
- After a recovery, a loose bundle of a stream that never had one ordered still has every chapter's table read, beside other work.
- Each checkpoint lists every segment, in about 8 bytes.

`TestNoRegularWorkGrowsWithHistory` calls every method of a folder that takes no argument, and those that loops call with some. It counts the chapters looked at, the bytes allocated and the files opened, for 200 and for 2,400 chapters.

## At the scenario's own size

`aged.toml --duration 15s` ran once each way with `5f2b151f`, on 32 idle cores. With a day's chapters, the p50 and p99 were 25 and 46 ms, at 309 µs an event. With none they were 28 and 48, at 313. Writing the past took 73 s, and the lab took about 70 s more to end after its report. On another machine, three runs with a day's chapters were cut off at a limit of 150 s, and three with none had a p99 of 36 to 38.
