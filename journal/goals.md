# Goals

## Since the sixth release

Figures at the full load are from crowded machines. [Their page](decisions/seventh-at-full-size.md) has every run.

| Goal | Result |
|---|---|
| **Speed** | |
| A p99 of 40 ms at 400,000/s, or 60% of `00f8e015`'s; 100 beside two liars | Missed: 100, 86, 132 and 142, against 79, 104 and 122; 129 and 182 |
| Half of `00f8e015`'s cost | Missed: 84% at 100,000/s, 71% with stores, and 75 to 82% of servers' cores at the full load |
| 400,000/s on one machine | Missed: it falls behind. 300,000/s had a p99 of 435 |
| A voter with two cores keeps up | Missed: one with 2.6 did not |
| `four-sites.toml` at 85 / 115 | Missed: a median of 109 to 115, on a crowded host |
| Over twice any BFT peer | Not measured |
| **Catching up** | |
| `late.toml` level in 10 s, with acknowledgements' p99 under 500 ms | Met twice, with stores of 8 cores: 9 and 10 s; 131 and 127. An earlier build took 19 s, with stores of 6 |
| `brief-day.toml` usual 10 s after the outage, with no lane lost | Met once of twice: 7 and 8 s, but the second lost two lanes |
| `worst.toml` passes, and is usual within 20 s of each upset | Missed: 4 lanes lost, and 14, 16 and 21 s. An earlier build collapsed |
| `everything.toml` across four sites | Missed: it collapsed |
| Two members' hostile workers delay no event by over three stall ages | Met in the model, with no backlog |
| Ten times the spool's memory drains at three times the load | Met in simulation: 6, and 3.8 after every server is killed |
| A late event costs at most 1.5 times a fresh one | Met once, at a low rate: 1.2 to 1.3 |
| At twice capacity, delivery stays above 90% of its peak | Met on one machine and in simulation. Missed in both collapses |
| No worse than `00f8e015` in `BenchmarkLateGroup` and `TestOverloadPasses` | Missed in part: better on narrow links, but 59 to 122 ms against 54 on wide ones. `PowerLoss` takes 10.4 to 12.8 s against 10.5 |
| **[Age](decisions/age.md)** | |
| The p99 with a day's and a week's chapters within a fifth | Met once for a day: 46 against 48. Missed for a week, on three crowded cores |
| A start with a week's in 10 s, with under 1 GiB more | Met in two runs of three: 7, 7 and 11 s; 0.4 GB |
| [A replay](decisions/replays.md) at half of the disks' pace | Met in simulation. Missed on real processes with 4,096 lanes |
| The p99 beside a replay rises by at most a quarter | Not measured |
| `topic cut` and Kafka's look-up by time under 1 s | Met: 0.3 s. Missed |
| **Several topics** | |
| The main job over two topics costs at most a tenth more | Borderline: 16, 9 and 7% more on one machine, and 6 to 11% at the full load |
| **Crowds, and Kafka's transactions** | Not begun |

## The fifth release's

Times are p99 in ms unless said. Each is the latest figure. A star marks one from a build before `8451764` or of it, which was not measured again.

| Goal | Result |
|---|---|
| **Full size** | |
| 400,000/s at 40, on 32 cores | Missed: 108, 124 and 76, on 58 to 60. The best ever was 58* |
| 100 beside two liars | 72 and 101* |
| A quarter of `d94c1eb` on crowded hosts | Missed: 122, 91, 109 against 152, 127, 102* |
| Four sites at 150; 200 with one lost | Missed: 160 with wide buffers and 323 without; 1,352 |
| 2 million/s, 20,000 producers and 3,000 workers at 100 | Missed: 294, 212 and 136 |
| The worst day | Missed: it collapsed three times |
| **Slow machines** | |
| `slow-machines.toml` under 250 | Met: 42 to 45* |
| A worker with a tenth of the speed, or half the processor; flooded lanes | Met in simulation: 80; 110; 40 to 910. With 8 workers, an innocent member was briefly held back* |
| A lost site's pauses, 0.5 s and 2 s | Met on one machine: 0.42 and 1.9* |
| A load step under 250 | Missed: 88 to 645 on one site |
| All killed, normal in three times the outage | Met in simulation: 9 to 15 s after 5 |
| A late group in 5 s, adding a quarter | Missed: 4.9 to 6.9 s on one machine, adding 80%. At full load it had not caught up in 16 s |
| Refills at 80% of what is spare | Missed in part: 54 to 92% in simulation |
| A busy lane at 60 MiB/s; history at 25 MB/s | Met: 64*; 28 to 47 |
| 256 topics at over half the rate | Met: 50 to 60%* |
| A scrub within the retention | Not measured, but for a unit test |
| **Cost** | |
| Half the processor time; the same with stores | Missed: see [the manual](../docs/performance.md#one-machine) |
| 200,000/s on one machine at 150 | Missed: 215 to 727* |
| An idle broker at 5% | Missed: about 10% |
| 13 members at twice the cost | Met: 1.5 to 1.6 times* |
| Compression to a quarter, with less processor time | 23% of the bytes. It was cheaper in five pairs of six* |
| The gateway adds under 10 | Borderline: 7 to 11 |
| **Archives** | |
| 100 MB/s a core, a quarter of the size, proofs in 2 s, replay at 200 MB/s | Met: 130; 14 to 20%; 0.4 s; 211 to 360* |
| Over 400 MB/s, adding a tenth | Missed: 365 to 399, adding 12 to 58% |
| **Other** | |
| An emitting pass adds 120 | Borderline: 119, 123, 114* |
| 1,000 participants within 1.25 times | Met: 0.98 to 1.15* |
| 125,000 lines | Missed: 143,519 |
| A marked test for each open bug | Missed: none has one |
