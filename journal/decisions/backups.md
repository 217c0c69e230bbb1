# Backups are taken by a follower

## The problem

A backup was a copy of a broker's folder. A copy of a running one reads each file at another moment, and [testers showed](../bugs/recovery/live-backups.md) what follows: gaps where retention overtook it, votes later than its bundles, and a checkpoint without its proof. Each patch narrowed one race, and three stayed open. Stopping a broker for the copy spends one of the f faults for hours, and a member with stores had several folders to copy in the right order.

## The options

| Option | Why not |
|---|---|
| More patches for copies | The broker cannot see a copy, so it cannot keep what one still needs. One attempt lost acknowledged events |
| A snapshot by hard links | Files of bundles are written again under new names, so the snapshot would change. It also needs one file system |
| A lease that holds retention back | One hostile member could fill every disk. A snapshot of one broker also has that broker's gaps |
| A follower that fetches through repair | Chosen. Every byte is checked already, stores and liars are handled already, and candidates and archivers need the same |

Only the last was built.

## The design

**A round** takes the newest checkpoint that f+1 brokers offer, the blocks after it, their bundles, and then history from the newest down. Retention may overtake the oldest part. The next round's checkpoint no longer keeps that, and lacks only what was appended meanwhile.

**Freshness comes from an ordered ping.** The first idea was to go up to the height that f+1 brokers claim. But liars can claim too little, and taking the highest claim lets one keep the run going for ever. The ping's block is after every acknowledged event. The price is that a cluster with no quorum cannot be backed up.

**A block needs its votes and f+1 brokers that show it.** In the first era, the votes for a block that a recovery gave up look as good as any. The blocks go on to one in which f+1 brokers report the checkpoint, so the folder proves itself to an export or a recovery.

**The manifest is the only commit.** It holds those blocks itself. In a vote log, a run that was killed would have left the earlier checkpoint below later votes, which is the very fault of a copy. Until it is written, files are only added. Whoever reads the folder passes over those above the manifest's checkpoint.

**A backup is no member's.** One is enough for a whole cluster, whoever took it. It never counts as one of the f+1 folders that prove something to an export. Checking its signatures at a restore was left out at first, and [came later](../bugs/archives/changed-backup-believed.md).

**Each run reads everything back.** Otherwise it would call a rotten folder whole. That took 2 to 5 s for 1 GB on a crowded machine.

**A folder that a recovery may have cut is never freshened,** since it may have the only copy of what was given up.

**A run gives up by rounds, not by bytes.** New events keep bytes coming whether or not a gap will ever close.

**Who may.** A reader with no limits whose member reads every topic, or who is an admin too. Requiring the admin role always would put that key on every machine that takes backups.

## Refills follow the link

A broker refilled at 96 MiB/s at most, or 8 under delay, in steps of 4 MiB that waited for each other. A peer served 32 MiB/s. A backup must outrun appends, so both went.

- The asker keeps a window of 4 to 64 pieces. It grows while they take at most 100 ms longer than the quickest. While new events are late it is 4, and each piece is followed by a rest seven times as long.
- Each member is still sure of 32 MiB/s. Beyond that, all share half of the server's `send_bytes`. That ends as soon as new events are held up, and comes back over ten seconds, so a hostile member cannot keep a small link full.

A wiped member of four refilled 400 MB on the simulated host, which is exact, and charges no processor time. The figures are MB/s, and the delay applies between a voter and its store too.

| Link, round trip | Before | After | With a store, before | After |
|---|---|---|---|---|
| 10 Gbit/s, none | 83 | 449 | 68 | 196 |
| 10 Gbit/s, 60 ms | 57 | 135 | 21 | 56 |
| 1 Gbit/s, none | 82 | 98 | 64 | 82 |
| 1 Gbit/s, 60 ms | 42 | 76 | 17 | 41 |
| 100 Mbit/s, none | 12 | 12 | 12 | 12 |

The slowest acknowledgement of a light load meanwhile was 10 to 18 ms before, and 9 to 20 after. At first a store asked each peer for four pieces at once, and the distant rows had 40 and 35. Twelve gave the figures above. The window and the servers' share were not measured apart.

On real processes, a wiped broker of seven refilled 1 GB, from its start until it voted with no gap. The runs alternated, on nine shared cores under a load average above 100, so only the ratio says much.

| MB/s | First | Second | Third |
|---|---|---|---|
| Before | 76 | 33 | 89 |
| After | 211 | 170 | 319 |
| A first backup, with reading it back | 139 | 178 | 248 |

### Several chapters at once, and patience

Chapters then went one at a time, each with several round trips in which nothing flowed. And a store dropped whatever had not come by a fixed time, so on a narrow link it fetched everything twice.

- Four chapters now get their bundles through one window, which may have 64 pieces for each store. While new events are late, they go one at a time as before. Without that, `TestFillingGivesWayToLateEventsButGoesOn` failed.
- A store waits for as long as a member's bytes keep coming, up to 15 s. A liar that drags them out is then the slowest peer, and is asked last.

`BenchmarkRefill` gives the share of the member's links that history took, on the simulated host. Each machine has its own link, and the history is eight chapters. The first change accounts for the rows at 1 Gbit/s, where no wait ran out.

| Link, round trip, history | No store | One store | Four stores |
|---|---|---|---|
| 4 Mbit/s, 60 ms, 40 MB | 88% to 92% | 49% to 90% | 42% to 75% |
| Times that each byte came | 1.11 to 1.08 | 2.08 to 1.13 | 1.22 to 1.03 |
| 1 Gbit/s, none, 600 MB | 94% to 98% | 93% to 98% | 72% to 91% |
| 1 Gbit/s, 60 ms, 600 MB | 52% to 74% | 58% to 81% | 23% to 43% |
| The same with 2,400 MB, afterwards | 85% | 84% | 65% |

Four distant stores still miss 80%. The window takes several round trips to open, and each chapter's summary takes two, one after another. An extract still comes piece by piece from one peer. Neither a refill nor a backup was measured beside full load.

## What went

The checkpoints that a broker kept for each doubling of age, and the proofs that it appended to them. An export still reads those that the fourth release wrote. A copy of a running folder is no longer a backup, and `TestACopyOfARunningFolderNeverGivesAWrongAnswer` checks that it does no harm.
