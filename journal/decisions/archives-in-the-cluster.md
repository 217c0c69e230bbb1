# Feeding archivers, waiting for them, and reading from them

## Who builds a step

A step is one topic's extract of one chapter, and a broker makes extracts only when a chapter goes.

| Option | Why or why not |
|---|---|
| The voter builds each one | Every payload would cross the voter and be hashed there, which stores exist to prevent |
| The follower that takes backups | It checks every signature, needs a folder, and has the voter locate each bundle on the loop that takes new ones |
| **The archiver builds it** | Chosen. It gets the chapter's index from the voter, and bundles by name from every server of its member. Servers only read and send |

Only the last was built. A store takes a false name for damage, so an archiver's reads use a call that notes nothing. Archivers are sure of an eighth of `send_bytes` even while new events are late, since retention waits for them.

An admin may archive too. The last release cannot read a certificate with the new role, so giving it to the development profile would have broken going back.

### What it costs new events

The goal was under a tenth more at p99, and only one of the last three pairs of runs met it. The scenario was `width/payments.toml` on 24 cores of a quiet machine, with an archiver for each of the seven members on its other eight. All 21 servers shared one disk. The runs alternated, and each cell is p50/p99 in ms.

| Events a second | Archivers | First | Second | Third |
|---|---|---|---|---|
| 40,000 | None | 29/47 | 28/45 | 26/42 |
| | Writing to the same disk | 49/140 | 36/85 | 39/106 |
| 20,000 | None | 26/42 | 25/40 | 25/40 |
| | Writing to memory | 29/93 | 28/69 | 28/60 |
| | The same, with paced reads | 29/80 | 28/60 | 27/47 |

All archivers start on a step at the same checkpoint, so no quorum escapes their reads. They now spread those over the time that the step took to fill. That was better in each pair, but the ranges overlap. The mean sync of a bundle went from 1.4 ms to 2.6, and with pacing to 2.2.

So while archivers call, a server now keeps new bundles in memory for a few seconds. In one run, that answered 9,660 of their 10,498 reads. It was timed on another machine, at 20,000 events a second. The seconds that its host took from it are in brackets.

| Archivers | First | Second | Third |
|---|---|---|---|
| None | 29/46 (10) | 26/41 (1) | 25/40 (0) |
| Writing to memory | 31/55 (12) | 28/52 (7) | 26/40 (0) |

That is 19%, 28% and nothing. Only the last pair was undisturbed, and one pair proves little. The higher rate was not run again.

`scenarios/archived.sh` now plays this. In profiles, answering archivers takes 1% of a store's time and 2% of a voter's, without the sending. Reading the code showed that the pacing was partly undone: an archiver slept for a second after each round, so steps piled up and were read together, or were too old to be paced. It now follows each step as it comes. That was not timed against the earlier code, but only against no archivers, at 20,000 events a second.

| Archivers | First | Second | Third |
|---|---|---|---|
| None | 25/39 (0) | 27/49 (1) | 27/49 (1) |
| Writing to memory | 30/56 (6) | 32/77 (17) | 29/54 (2) |

**That is 44%, 58% and 12%, so the goal is still missed.** The rise follows the stolen time, which was higher in each run with archivers. Relays do nothing for archivers, yet took 5 to 14% more processor time for each event. So part of the cost seems to come from sharing a machine with seven archivers, but nothing here shows how much. The mean sync went from 1.5 to 1.8 ms up to 2.2 to 2.8, for a reason that was not found.

A control with busy loops in place of archivers showed nothing, since the host took 3 to 8 cores throughout: p99 was 88 and 172 ms with neither, 88 and 187 with the loops, and 276 and 650 with the earlier archivers. It would take archivers on machines of their own to settle this.

## Claims

The state has only the peaks of the tree over seals, so it can compare a claim's hash only with the newest. A path to the peaks would go stale with each step, and an archive that is days behind must still be able to claim. What the hash must rule out is a head from before a recovery, so a claim also names its era. Beyond that it is its member's word.

Lag was first to come from retention's marks. They are thinned to 48, and the newest go first, so with a week's retention a dead archive would have shown no lag for hours. Each archive now has the time from which it has lacked a step.

A claim at first dropped the floor at which its archive was listed. The archiver then thought that it lacked steps, and claimed no more. The first script on real processes found that.

## Not every broker has an archive

A client believed f+1 brokers that called an event removed. Now those could be the ones without an archive, while f+1 others have it. So for a topic that lists archives they say something else, and that takes n-f. A bucket that fails is a third answer, so that it is never taken for retention.

A store is told its voter's archive, so that one setting serves a member. Reading through the voter would have put every byte on its link.

Reads and queries of a bucket take none of the places that the disks' do. A member waits while it is in debt for its requests, and holds nothing meanwhile.

## Speed

A step has a run for each lane, and a reader of 512 lanes takes a little of each in turn. Plain slabs of neighbouring lanes were the first idea, but lanes drift several steps apart, so most of each slab would be unpacked in vain. Instead each run is unpacked alone, and a block of 2 MiB is fetched whole at its seventh small read.

These are single runs over 712 MB of payments, with four brokers on a crowded machine, and a mock of S3 that took 30 ms a request. The same reader got 127 to 194 MB/s from the brokers' own disks.

| | MB/s | Requests |
|---|---|---|
| A cache of the development cluster's `cache_bytes` | 100, 123 | 4,148, 2,615 |
| One that holds a whole step | 187 | 393 |
| And each lane's next run read early | 237 | 420 |

On a quiet machine of 32 cores, seven brokers with cold caches served 1,068 MB in 512 lanes with Zipf keys, from the same mock. Each client's sum over the values was the producers'.

| MB/s, with the start | First | Second | Third |
|---|---|---|---|
| One reader | 348 | 339 | 360 |
| A group of one worker | 332 | 325 | 312 |
| franz-go through a gateway | 211 | 226 | 223 |

No new events came meanwhile. Beside those, old ones give way as they do from the disks.

## A backup as a peer

Repair asks the backup in its archive last, and checks it as it does a peer. Asking it first would spare peers a refill, but bill the member for what they give free. It is opened in the background and dropped at its first failure, so that a dead bucket does not hold up repair from peers.

## What archivers and brokers wait for

An archiver deletes steps that are past `archive_age`, up to the first that a group which was voted for has yet to commit. An unlisted archiver cannot tell that for a topic which its member may not use, so it keeps those steps while the topic has groups. Under version 5 of the rules, any archiver keeps them while the topic has a group that was given a start. Ages go by the brokers' monotonic clocks. If a recovery gives up a vote for a longer age, an archiver that saw it keeps to that until the next vote on the age.

Brokers also wait for archivers to read a step back whole, after it has expired and every group has committed it. They wait only a minute for one that has stopped, if f+1 others have done so. With f+1 or fewer listed, a stopped archiver therefore holds even what it has stored. Under version 5 of the rules brokers do not wait for that, and the archiver reads each step shortly before it expects it to go. It also goes slowly round the other steps that brokers keep, and with `--until-end` it reads them all. It stores lost or damaged steps again. Until all are back, retention counts the archive as empty.
