# What was taken from the work that followed the seventh release

## The problem

About six hours of work after `0b27131f` failed CI twice, and never landed. Its commits are gone, and only its last tree was left. That tree had many fixes and gains in speed. It also changed the seventh rules in place, which are released, and it had features, which this release leaves out. Its last check had 9 stalled seeds in 5,000, and a worse tail beside liars on very crowded machines.

Entries of this journal that were written with that work name its commits, which no longer exist, and call its rules the seventh.

## The options

| Option | For | Against |
|---|---|---|
| Begin at `0b27131f`, and port each fix | Nothing comes in unread | 893 files differ, and the fixes share wire fields and refactorings. It would have taken most of the time that the known wrong answers needed |
| **Begin at that tree, and take out what may not be released** | Its fixes are kept with their tests, and the recorded chains of the seventh rules show any change of execution | Its bugs come too, so it needs testers of its own |

The tree is `44bb24ce`. Three models that wrote none of it tested it on real processes.

## What became of it

| Part | Now |
|---|---|
| The closing after a recovery, leads and dated batches, and the changes to groups | Under the eighth rules. The opening has a new flag, so a cluster whose retention was paused under the seventh is not closed by its upgrade |
| `cluster reopen` | Kept, as another name for the released `cluster resume-retention` |
| Kafka's transactions and the requests that no fix needs, `caps`, and S3 session tokens | Taken out, with their tests |
| The rest | Kept |

## Is it slower?

Not on one machine. These are three runs of each build in turn, on a quiet AMD EPYC virtual machine of 32 cores, with `--set drain=2s --set settings.retention_bytes=512MiB`. The later build is `1b327fcc`. The first run of `0b27131f` lost about two cores to its host.

| Run | Figure | `0b27131f` | `1b327fcc` |
|---|---|---|---|
| `clearing.toml` at 110,000/s for 10 s | p99, ms | 394, 78, 78 | 79, 78, 83 |
| | µs an event | 173, 157, 152 | 155, 151, 153 |
| `with-stores.toml` beside two liars | p99, ms | 100, 37, 41 | 38, 39, 43 |
| | µs an event | 310, 290, 298 | 282, 279, 275 |
| `clearing.toml` at 110,000/s on eight cores | Delivered a second | 11,200, 29,800, 6,100 | 39,000, 11,000, 15,400 |
| | Lanes lost | 2, 8, 4 | 15, 5, **68** |

On eight cores both builds fail, and acknowledge about 70,000 a second. So the ration does not cure that case, and the later build may lose more lanes in it. The tail beside liars on separate machines was not measured again.
