# The simulator's disks charge for reads, and its spools are tiny

## The problem

A backlog never drained on separate machines, and no test had shown it. One real machine runs short of processors first, and a simulated disk took no time to read.

## Slow disks

A simulated drive charges 10 µs for a read that does not go on from the last, and 1.65 µs for each KiB of whole pages. Those fit `BenchmarkBacklogAtOneStore`. Writes go first, and cost readers their bytes' time. A case slows the drive as much as it cuts the load, so that it runs in seconds.

| Option | Late group's events, over those that arrive, at `00f8e015` | Verdict |
|---|---|---|
| Drives slowed as much as the load is cut | 1.3 | It misses the goal of 3, but the backlog shrinks. Each of four members feeds only half of the lanes |
| **Twice as slow again** | 0.35, where separate machines gave 0.45 to 0.84 | Chosen. The backlog grew by 79% in 12 s |
| A page cache that heeds hints | Not tried | A backlog that is small enough to simulate would fit in it, and hide the fault again |

## What the scale distorts

These are with a spool, and a backlog of ten times its memory. Each is one seed.

| Case | Figure |
|---|---|
| 64 KiB of the spool's memory for each lane | 6.0 |
| 4 KiB for each lane, so that chunks go to disk while they are small | 1.3 |
| Every server is killed as the workers come | 1.1 |
| The same, on drives two, three and four times as quick | 2.9, 3.8 and 4.3 |

I first took the second row for a fault of the spool, but a store of the full load has over ten times the first row's memory for each lane. It does apply to a small cache beside thousands of lanes.

A lost spool must be read from bundles, written and read again, which takes about a third of these drives' time for each second of load. A store's restart also kept its drive busy for 2.5 s, probably since the files of a start are not scaled. So three times the arrivals is out of their reach, and that test's drives are three times as quick. Still, in the third row the sweep wrote nearly all lanes to one store's files, though a member feeds about half of them, and consumers were slow until it had finished.

## Harming spools

A spool's files have no names, so neither tool could reach them. The simulated disk now keeps a removed file until it is closed, and can flip, shift, empty or block it. The audit's servers wrap their own disks, and give each such file a fate by lot. Opening them through `/proc` would have worked only on Linux, and would have had to guess when a file exists.

| Planted bug | Caught by |
|---|---|
| A chunk's checksum is not checked | Seed 56 |
| A deleted topic stays, or its files stay open | Seed 2 |
| A recovery does not empty the spool | Seed 99. Earlier seeds of lossy recoveries restarted every store, and so could not have shown it |
| The files ignore a full disk | `TestSpoolsGiveWayOnFullDisksAndTheirGroupStillGetsEverything` |

Neither tool looks for a deleted topic in a spool's memory.
