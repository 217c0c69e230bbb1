# The scrub's pace, and reading one lane

## The scrub follows the writes

The scrub checked 20 MiB a second and then rested, while a store at full load takes in 67 MB. So most history expired unchecked.

| Option | Outcome |
|---|---|
| A higher fixed rate | Wastes a small cluster's disks, and is still too low for some |
| The kept bytes over the retention's age | A store does not know that age, and size ends most history first |
| **It owes a quarter more than is written** | Chosen. It pays up to 640 MiB a second while no new event is late, and 20 otherwise |

The debt grows by at most one pass a minute. History that expires within seconds would be gone before anything could mend it, and checking it all would double the disk's traffic. `TestTheScrubKeepsUpWithWritesAndGivesWayToLateEvents` plays 5 to 400 MiB a second.

## One lane of history

One lane had been timed at 2.5 MB/s, with 130 MB read from the disks for 0.4 MB. That time was mostly the command's start. These are runs of `consume` on four restarted brokers that shared a disk, with events of 1 KB, on a busy machine. Each includes a start of 50 to 140 ms.

| The lane | Its bytes | Time | Read from the disks |
|---|---|---|---|
| One of 512, three runs | 1.9 MB | 0.10 to 0.12 s | 27 to 29 MB |
| One of 64, the first that is read | 23 MB | 0.8 s, or 1.0 with stores | 291 MB, or 359 |
| The second and the third | 23 MB | 1.5 to 1.9 s | 1,400 MB |
| The first again | 23 MB | 0.55 s, or 1.3 with stores | Not counted |

A lane's events lie apart, so each of two sources reads a page or two for every event. That is the factor of 14, and only another layout would remove it. The 1,400 MB are [zones that are read whole](disk-layout.md#prefetching) at their sixteenth small read. That rule wastes at most as much again on a disk whose requests are dear, and more on this one, where a zone cost about 50 small reads. That rule [has changed since](history-gives-way.md#turns-at-the-disk).
