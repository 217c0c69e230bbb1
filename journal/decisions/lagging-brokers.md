# Appends wait for the brokers that consumers need

## The problem

`everything.toml` [collapsed at full size](full-size.md#the-seventh-cluster-the-worst-day-collapses). Its logs and notes showed the first four causes, and the simulator showed the rest.

| Cause | How I knew | Remedy |
|---|---|---|
| 1. Streams herded. An emptied store made its busy siblings look slow, and a resting one took nothing back | One member had 34 of its 35 streams at one store of six, 25 s into the load | A store that still answers sheds nothing to one that has its part already, counting one store as spare. Past that, resting stores take streams too |
| 2. New blocks took all of the backlog's 256 MiB, in which a manifest counted as its whole bundle. From 0.6 s behind, a voter fetched one block at a time | Two brokers synced 440,000 events/s and executed 22,000, with one or two pulls under way | A manifest counts for its own size. A quarter of the memory is for the oldest blocks |
| 3. A trailing broker took its lag for the least delay, so it granted more as it fell behind, and still reported new bundles | A member's window was 1.58 GB, where 60 MB is usual | Past 0.5 s of lag, a broker learns no least delay, and halves its grants for each further 150 ms |
| 4. Any broker jumped to a checkpoint after 2 s. That saves no bytes, costs chapters, and leaves a hole where consumers wait | Three of the five honest brokers fetched 17 checkpoints | One that is still executing jumps only if n-f peers have the checkpoint and its chapters, or it is 4,096 blocks behind |
| 5. Relays took the links that homes gather on. Voters saw no queue, since manifests are small | Appends stayed at 125% of the usual load while deliveries fell to 55% | A home's wait for its siblings counts in its voter's lag |
| 6. After an outage, the first store to come back got nearly all streams, and lost one a second | One store of three took in two thirds of the usual load for 10 s | Moves are not spaced while one store has twice another's load |
| 7. After an outage a worker's wait is excused for 3 s, but at 2 s the lane passed for a backlog, which excuses far more | A worker stayed with a trailing source for 10 s, beside an idle one | A lane that was on time stays live |

A relay keeps to the (n-f)-th largest grant. So f members cannot throttle the cluster, and 2f+1 brokers that say they keep up include f+1 honest ones. Each broker is then either needed, and appends wait for it, or is not, and may jump. If f members are dead or grant nothing, the slowest honest store sets the pace.

## What each gained

Each remedy has a test that fails without it. Alone, the first left at most 2 of 4 streams at a store in place of all. The second kept 128 pulls going in place of 1. The third held a model's lag under 2 s, against 15 to 17 s after 40 s. The sixth made 8 or 9 moves in 2.5 s, against 2.

I also simulated seven members with two liars, 45 ms apart, at 1,600 events/s of 8 KiB. That is a 32nd of the real bytes, so I scaled the constants that count bytes down too, outside the repository. These are single seeds, but for the last row. Other changes came between the rows.

| Case | Remedies | Before | After |
|---|---|---|---|
| A rush on six crowded stores: events/s handled afterwards | 1 to 4 | 1,200 to 2,000, a growing backlog, 5 jumps | 1,650 to 2,050, a shrinking one, none |
| A power loss there: the backlog 25 s later | 1 to 4 | 8,822 | 3,806 |
| A rush on three stores with full links | 5 | 840 to 1,500, and falling | 1,600 to 2,080 |
| A power loss there: a worker's longest wait for a copy | 7 | 12.7, 13.7, 10.4 s | 4.7, 6.8, 8.4 s |

A wiped store did not raise the p99. With stores short of processors, a rush was carried at about 150% of the usual load.

`faults/tight-day.toml` ran on 32 cores, twice in turn with the build before these changes. Its processors were nearly full, as well as its links. The later build also has others' work. No run broke a promise, and none passed.

| Build | Events not delivered by the end, of 3.8 million | Jumps | Lanes lost | Cores stolen |
|---|---|---|---|---|
| Before | 977,209; 1,264,104 | 8; 9 | 18; 18 | 0.3; 1.8 |
| Remedies 1 to 4 | 380,857 | 1 | 0 | 0.1 |
| All | 0 | 0 | 13 | 0.8 |

With all of them, it carried about 35,000 events/s during the rush and the slow spells, and 48,000 at the end, where 40,000 is the usual load. Events waited at their producers for up to 32 s.

In the second run at full size, with the first six, appends held at 400,000/s and reached 700,000, and no broker was seen to jump before its disks filled. Delivery still collapsed, behind the workers' full links. One voter's execution was 97% busy for 15 s, with all its loops busier while it served old rows. I had no profile of it. Streams closed 30 s after the disks filled, as idle ones do, and opened again.

## What failed

- **Grants that shrank with the square of the lag** let it swing between 1 and 2.5 s in the model.
- **Counting a home's wait three times over** gave no clear gain after a power loss.
- **I suspected eager bundles.** Reports let ordering outrun execution in just the same way.
- **I suspected that pushes are wasted on lanes that are behind.** The cache keeps them.

## What is left

- Under lasting overload beside liars, a healthy worker can still lose its lanes. The losses that I traced were for stalling, while sources were slow. The 13 above were not traced, and are one worker's share.
- A slow source can make a worker look slow. In one simulated rush, 23 lanes of 240 moved in good order for that.
- A backlog takes its size over the spare capacity to drain. With a quarter to spare, an outage of 5 s takes 20, so the goal of 10 s needs half to spare.
- Peers' reports show missing chapters, but not missing bundles. So brokers that jump one after another can all have holes for a while.
