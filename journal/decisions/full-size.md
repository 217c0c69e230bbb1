# The fifth release at full size

Latencies are p50 / p99 in ms. The machines are shared virtual ones, so only runs in one table can be compared.

## The questions

One machine of 32 cores carries 250,000 events/s at most, and every process there waits for the others' processors. So it cannot answer these:

1. What are the p99 and the servers' cores at 400,000 events/s, beside `d94c1eb` on the same machines, and which stage holds the tail?
2. What do two liars, and four sites, add at that load?
3. What stops 20,000 producers, and 3,000 workers, at that load?

The smallest cluster that carries the load has 83 machines: seven voters of 8 cores, and 42 stores, 14 relays, 8 producers' and 11 workers' machines of 4, with one that keeps the time.

The second cluster has 21 relays, and so 90 machines. It asks whether eager bundles, heights in flight or a fifth source shorten the tail on one site, where one machine cannot tell, and what the first two gain across sites at full load.

The third has 109 machines, with stores of 8 cores and 30 workers' machines. It asks how much of the tail is the wait for processors that the tunnels take, and which rule holds a new load back across sites.

The fourth has 260, which is what 2 million events/s need: 112 stores, 56 relays, and 24 producers' and 60 workers' machines. It also gives the two large crowds enough machines.

The fifth has 395, since each worker gets a machine of one core, as in the main job. It also asks what a backlog adds at full load, what a lost site costs, and how 20,000 producers do with enough open files.

The sixth has 379, with fewer producers' machines. It asks the first two questions again, of the last changes and three times in turn. I wrote this down only afterwards.

The seventh has 88, with clients on 17 machines of 8 cores. `worst-day.toml` holds on one machine at 5,000 events/s, and this asks whether `everything.toml` keeps every promise at the full load, across four sites, with a real partition and loss of power. It also asks what tail these machines give to a bare probe, which only copies and syncs.

The eighth has 260 again. It asks what the choice of relays, early execution, producers that leave the voters, turns at homes and disks, and fair shares of a backlog each gain in the case that it was made for. None of those cases fits on one machine.

The ninth is the seventh with stores of 6 cores. It asks whether the worst day now holds, and whether BBR's pacing adds to the tail on one site, as it does across four.

The tenth is the eighth again, after the fixes that those two called for. It asks about 2 million events/s, both crowds, a late group, a site's return, and the worst day with 60 workers' machines.

Unless said, each run lasted 14 to 25 s, of which the first three are left out. "Stolen" is the cores that all hosts lost to other tenants, and "cores" those that servers used.

## The first cluster: the pace was the latency

`f4b6451` had been tuned on one machine, where waiting saves processors. Here it left 32 ms between blocks and 28 between batches, on machines whose programs were a fifth busy. The other rows cap both by hand.

| Blocks, batches | p50 / p99 | Cores | Stolen |
|---|---|---|---|
| 32 and 28 ms, as built | 102 / 758, 99 / 1,475 | 44, 47 | 40, 40 |
| 14 and 14 | 54 / 128 | 47 | 27 |
| 8 and 8 | 63 / 312, 54 / 207 | 57, 54 | 39, 34 |
| 4 and 5 | 57 / 160 | 58 | 34 |
| 10 and 10, beside two liars | 64 / 154 | 54 | 34 |
| 10 and 10, at four sites | 486 / 3,441 | 50 | 51 |
| 10 and 10, with 20,000 producers | Fell behind at 185,000/s | 53 | 30 |
| 20 and 10, with 3,000 workers | 325 / 10,240, and 186 lanes lost | 76 | 36 |

So the gap between blocks is now divided by a member's stores, less a spare, which gives 7 ms here and changes nothing with two stores or none. [The beat](beats.md) follows the load. I also worked out a gap that follows the load, but it would have made one machine at 100,000/s a fifteenth dearer.

Both large crowds were short of clients' machines. The producers' were full, and their producers blamed the relays 18,700 times. The workers' machines, with 270 each, choked in the first three seconds, and their lanes took eleven to catch up.

Six runs were lost to my own mistakes, among them those of `d94c1eb`. Most played a plan a second time. Its folder held the first run's state, so the brokers rightly took their disks for lost ones. The lab now keeps that state with the run's data.

## The second cluster: the tunnels take the processors

These had no AVX-512. The build was `c1dcd25` with heights in flight.

| Run | p50 / p99 | Cores | Stolen |
|---|---|---|---|
| As built | 47 / 115, 49 / 120, 58 / 129 | 66, 66, 67 | 17, 15, 19 |
| `d94c1eb`, in turn | 62 / 223, 78 / 174 | 86, 75 | |
| Eager bundles on one site | 45 / 99 | 64 | 9 |
| Heights in flight on one site | 54 / 137 | 66 | 18 |
| Both | 49 / 114 | 65 | 11 |
| A fifth source for each worker | 53 / 146 | 66 | 18 |
| No longer gaps when timers are late | 47 / 114 | 65 | 16 |
| Two liars | 64 / 152 | 65 | 15 |
| Four sites | 202 / 2,703, 195 / 2,068 | 57, 58 | 25, 23 |

No option did better than its stolen time explains, so none was kept. The quiet workers' machines had a p99 near 75, and the two or three crowded ones 130 to 170.

A store's machine was two thirds busy, though the store took one core of four. The tunnel took the rest, for 22,000 packets and 50,000 switches a second. So fewer packets is what would shorten both the cost and the tail here.

Beside liars, the two members that a relay passed over waited 13 ms a block for its bundles. [Standing orders](standing-orders.md) later ended that.

Across sites the p99 settled near 220, but the step from no load left a backlog that lasted 12 to 17 s.

## The third cluster: a broker that held every relay

I gave the stores twice the cores, and got the most crowded hosts of all: over 100 cores were stolen in nearly every run. So it did not answer its first question. The build was `7a75454`.

| Run | p50 / p99 | Stolen |
|---|---|---|
| As built; `d94c1eb` | 95 / 264; 83 / 225 | 116 |
| With 14 relays | 65 / 243 | 92 |
| Bundles at least 6 ms apart | 88 / 179 | 113 |
| Digests in place of two copies | 84 / 294 | 109 |
| 3,000 workers, who lost no lane | 251 / 2,580 | 109 |
| Four sites | Fell behind at 394,000/s | 122 |
| The same, and no relay is ever held | 218 / 1,270 | 106 |
| And the windows start open | 187 / 1,260 | 107 |
| And pulls wait 60 ms | 384 / 3,236 | 110 |

Logs of each broker's window showed the cause. When one bundle was late, all the others piled up behind it, and the rate fell. That closed the window, and the broker held four fifths of its relays for seconds. It then reported little, lacked more, and stayed behind. The run with 3,000 workers did the same on one site.

Holding is there to stop relays that ignore their grants. So a broker that is waiting for a payload, and has more than f members past their share, now holds only what counts as a flood. Its grants are as before.

Open windows halved the first second's wait across sites, to 1.1 s, and the rest is probably the links' own slow start. I did not keep them, since a narrow link would queue all that unseen.

## The fourth cluster: two million a second

The build was `83986c5`. A cluster of over 256 machines keeps only the links that it uses, and the workers had five to a machine, or 50 in their large crowd. The last two rows leave out ten seconds.

| Run | p50 / p99 | Cores | Stolen |
|---|---|---|---|
| 400,000/s | 43 / 65 | 54 | 36 |
| `d94c1eb`, in turn | 50 / 123 | 80 | |
| 3,000 workers | 105 / 156 | 57 | 47 |
| 20,000 producers | Fell behind at 315,000/s, and 123 lanes were lost | 69 | 34 |
| 1.2 million/s of 512 B | 60 / 99 | 112 | 75 |
| 2 million/s | 110 / 1,004 | 130 | 68 |

Most of the gain over `d94c1eb` is in the first seven seconds. After those, its seconds had a p99 of 61 to 78, and this build's 54 to 72. The first second had 476 and 140.

At 2 million/s the seconds had 118 to 435 until the leader's host became crowded, four seconds before the end. It delivered 1,945,000/s, and the rest in the drain. [A crowded leader now resigns](placing-the-leader.md#a-crowded-machine-counts-as-far).

The 20,000 producers were more than the voters' limit on open files. That was my mistake, but its cost was the product's. Each refused client called again five times a second, a refusal takes a whole handshake, and those took 70% of the voters' time. Blocks fell to four a second. A caller that is refused for want of room now backs off to 8 s.

## The fifth cluster: the main job's own shape

The build was `b72bcbf`.

| Run | p50 / p99 | Cores | Stolen |
|---|---|---|---|
| 400,000/s for 20 s, and for 90 s | 37 / 58, 36 / 60 | 54, 54 | 28, 29 |
| Four sites, for 35 s | 120 / 189 | 53 | 26 |
| The leader's site is silent for 10 s of 38 | 152 / 3,932, and 0.7% were never acknowledged | 46 | 28 |
| 20,000 producers | A median of 160. Some never began, and 64 lanes were lost | 78 | 26 |
| A second group of 32 starts 6 s late | A median near 100. It was cut off before all records were saved, and so not judged | 72 | 29 |

In the long run, the mean event spent 5.6 ms before it left its relay, 2.9 at a store, 9.8 waiting for a block, 5.1 in agreement, 1.8 until it was executed, and 4.4 on delivery. The rest is hops.

Across sites, the step's backlog now lasted 3 s, and later seconds had 146 to 266. That is partly the quieter hosts.

These machines refused to raise their limit of 20,000 open files, so that crowd cannot be judged on them while every producer calls every voter. With the longer back-off, voters kept 63 blocks a second beside the refused callers. I did not trace the lost lanes.

The late group's workers had too few processors, and fell further behind. Its reads still took the stores' mean sync from 2.5 ms to 20, so a backlog adds far more than a quarter.

With a site lost, bundles took 150 ms at brokers whose least delay dated from before. The two busiest members that were left passed for floods, and stayed 2 to 3 s behind. The least delay is now at least twice the round trip to the quorum that answers.

## The sixth cluster

The build was `8f6d909`, which has that rule, standing orders, and relays that shed producers.

| Run | p50 / p99 | Cores | Stolen |
|---|---|---|---|
| 400,000/s | 42 / 122, 38 / 91, 42 / 109 | 56, 55, 56 | 32, 29, 31 |
| `d94c1eb`, in turn | 56 / 152, 54 / 127, 54 / 102 | 74, 73, 71 | |
| Two liars | 40 / 72, 57 / 101 | 56, 55 | 29, 35 |
| The leader's site is silent for 12 s of 36 | 220 / 5,980, and 0.5% were never acknowledged | 45 | 23 |

One member's events set the p99 of the first row, with 128 to 169, where most others had 54 to 101. One of its relays often had a queue on its links, but seldom for the second that makes it shed. So producers should choose among their relays by the time that results take.

Beside liars, the mean wait for payloads was 1 ms, where it had been 6.

While the site was lost, the seconds' p99 now fell from 2.7 s to 0.4 within seven seconds. Three pairs on one machine at 110,000/s showed no clear gain from that rule, and ended too soon after the silence to be judged. **The site's return is the open problem.** Its producers' backlog, which is 38% of 12 s of load, competes on equal terms, partly as guests of other members' relays. The others' events then waited up to 8 s.

## The seventh cluster: the worst day collapses

The build was `8451764`.

| Run | p50 / p99 | Cores | Stolen |
|---|---|---|---|
| 400,000/s | 70 / 145, 70 / 143 | 45, 49 | 47, 50 |
| `everything.toml` | Collapsed. The clients were still reading back when I ended it, so it was not judged | 67 | 28 |

The leader's host lost 3.6 of its 8 cores, and it never resigned. It made 57 blocks a second in place of 130.

The probe sent the same load from 18 relays to seven stores each, and waited for the fifth sync. Its medians were 5 to 9 ms. Its p99 was 8 to 21 at sixteen relays, and 52 and 83 at the others. So on such machines the first of the product's steps can pass the whole goal, unless bad machines are avoided.

On the worst day, three honest brokers fell behind within 32 s, and skipped to checkpoints again and again. Almost nothing was committed from then on, while appends went on until the disks were full.

## The eighth cluster: full stores, and the kernel's TCP

The build was `f0561ea`, from before the worst day's faults were mended. These machines had no AVX-512, and some stores' machines were full at 400,000/s alone.

| Run | p50 / p99 | Cores | Stolen |
|---|---|---|---|
| 400,000/s | 58 / 104, 51 / 99 | 68, 70 | 39, 36 |
| The same with a spare source that only signs heads | 52 / 95 | 68 | 36 |
| 3,000 workers | 101 / 189 | 79 | 23 |
| One member's six stores are wiped | Seconds had a p99 near 67 before, and 103 during the refill | 70 | 30 |
| 20,000 producers on 21 relays | Fell behind at 348,000/s, and no lane was lost | 98 | 34 |
| A second group of 120 starts 6 s late | The first group waited 4 s, and 23 lanes were lost. Cut off, and not judged | 77 | 32 |
| 2 million/s on six stores a member, by my mistake | Collapsed. Cut off, and not judged | 86 | 27 |
| Four sites, with BBR and large buffers | 132 / 195, and 384 in the first second | 61 | 24 |
| With CUBIC in its place, and no slow start after a pause | 114 / 160, and 189 in the first second | 62 | 21 |
| The same, and the leader's site is silent for 12 s | The others waited up to 2.6 s after the loss, and 2.2 s after the return. 0.8% were never acknowledged | 56 | 20 |

A run at four sites with the kernel's defaults was lost, since I started it too late. Earlier clusters had 1,400 ms in that first second.

## The ninth cluster: appends hold, and delivery collapses

The build was `04063de`, with large buffers throughout.

| Run | p50 / p99 | Cores | Stolen |
|---|---|---|---|
| 400,000/s with BBR | 58 / 614, 47 / 99 | 61, 59 | 73, 58 |
| With CUBIC, in turn | 56 / 124, 45 / 76 | 58, 58 | 65, 46 |
| `everything.toml` | Collapsed, and not judged | 80 | 41 |

CUBIC won both pairs, but each time on quieter hosts. Crowded leaders resigned in both of its runs.

On the worst day, appends now kept up, and reached 670,000/s in the rush. But I had put 73 workers behind each link, and those links filled once the liars began. Commits fell to about 70,000/s, and the disks were full at 83 s. With no appends at all, the workers then drained only 35,000/s, so the full links were only the trigger.

The workers' records were lost a second time. The lab now saves them when it is interrupted while reading back.

## The tenth cluster

The build was `5625c06`, and [the goals](../goals.md#the-fifth-releases) have its figures. I meant to apply the package's TCP settings, but failed to copy the file, so the buffers were the kernel's defaults. Four sites again began with 1.5 to 1.9 s. So the buffers, and not the code, gave the eighth cluster's quick start.

A site's return now cost the others 550 ms at worst, and every event was acknowledged. Its loss still cost over a second for six seconds.

The worst day collapsed a third time, though appends reached 830,000/s in the rush. Honest stores' machines were full from the fifth second, when the liars' workers came to them. With no appends, the group drained only about 50,000/s. Stores' machines were then half busy with tunnels while they delivered almost nothing, and I did not find what they were sending.

[The goals](../goals.md) gives each result.

## Beside the first version

One comparison with `d94c1eb` on one machine lost 4 to 19 cores in each run, and shows nothing. It was repeated on a quiet machine, and the manual has those figures. At 100,000 events/s, the first working version, `853549b`, had a p99 of 3,072 and 2,703 ms and did not finish a third run, while this build had 99, 105 and 95.
