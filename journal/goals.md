# Goals

## Since the sixth release

Figures at the full load are from crowded machines, and [their page](decisions/seventh-at-full-size.md) has every run. Only those that say so are of the last build, whose runs on one machine have [a page of their own](decisions/last-build.md).

| Goal | Result |
|---|---|
| **Speed** | |
| A p99 of 40 ms at 400,000/s, or 60% of `00f8e015`'s; 100 beside two liars | Missed. The last build, on very crowded hosts, had 3,277 against 3,277, and beside liars 748 and 727 against 333 and 579. Earlier builds, on quieter hosts, had 79 and 104 against 102, and beside liars 67 against 87, 159 against 333, and 325 and 369 |
| Half of `00f8e015`'s cost | Missed: the last build has 85% at 100,000/s, 71% with stores, and 80 to 97% of servers' cores at the full load |
| 400,000/s on one machine | Missed: the last build holds 250,000/s at 83 to 116. At 300,000/s it failed once, and then had 1,229 and 399 |
| A voter with two cores keeps up | Missed: one with 3.8 trailed on the worst day |
| `four-sites.toml` at 85 / 115 | Missed: the last build has 95 / 131, like `00f8e015` |
| Over twice any BFT peer | Met against CometBFT, the only one that was run: 4.3 times, with the last build |
| **Catching up** | |
| `late.toml` level in 10 s, with acknowledgements' p99 under 500 ms | Missed by the last build, on very crowded hosts: 16 s and 7,782. Earlier builds met it in three runs, with 8 to 10 s and about 130 |
| `brief-day.toml` usual 10 s after the outage, with no lane lost | Missed: 18, 15 and 19 s with stores of 6 cores, but no lane was lost. Earlier builds took 7 and 8 s with stores of 8 |
| `worst.toml` passes, and is usual within 20 s of each upset | Missed in five runs. The last no longer collapsed, but producers were never level, and 6 lanes were lost. Causes of both were fixed since, and it has not run again |
| `everything.toml` across four sites | Missed: it collapsed, and has not run since appends are rationed |
| Two members' hostile workers delay no event by over three stall ages | Met in the model, with no backlog |
| Ten times the spool's memory drains at three times the load | Met in simulation: 6, and 3.8 after every server is killed |
| A late event costs at most 1.5 times a fresh one | Met once, at a low rate: 1.2 to 1.3 |
| At twice capacity, delivery stays above 90% of its peak | Met on one machine and in simulation. Beside two liars, missed in about half of the seeds |
| No worse than `00f8e015` in `BenchmarkLateGroup` and `TestOverloadPasses` | Missed in part: better on narrow links, but 59 to 122 ms against 54 on wide ones. `PowerLoss` takes 10.4 to 12.8 s against 10.5 |
| **[Age](decisions/age.md)** | |
| The p99 with a day's and a week's chapters within a fifth | Met for a day: 32 to 35 against 33 and 36. At the edge for a week, in one run: 42 against 35 and 37 |
| A start with a week's in 10 s, with under 1 GiB more | Met in two runs of three: 7, 7 and 11 s; 0.4 GB |
| [A replay](decisions/replays.md) at half of the disks' pace | Met in simulation. Missed on real processes with 4,096 lanes |
| The p99 beside a replay rises by at most a quarter | Missed: by 28 to 42% |
| `topic cut` and Kafka's look-up by time under 1 s | Met: 0.3 s. Met for 605,000 events under the seventh rules: 0.6 s |
| **Several topics** | |
| The main job over two topics costs at most a tenth more | Borderline: 6, 8 and 13% more on one machine with the last build, and 6 to 11% at the full load |
| **[Crowds](decisions/crowds.md)** | |
| A storm of joins loses no lane, and none waits 1 s | Met at full size: none of 4,096, and 0.8 s. Missed narrowly on five cores: 1.0 to 1.2 s |
| 50 groups cost no more than their copies | Not shown: nothing grew faster, but they filled five cores |
| A flooding application delays its member's others by at most a quarter | Met where links are short. Missed where processors are |
| 3,000 workers; 20,000 producers, at a p99 of 100 with no send refused | Missed: about 200; 374. No send was refused |
| The leader's site is lost, and the others' p99 is under 300 within 2 s | Missed: 340 after 2 s |
| 13 voters; 2 million/s; 1,000 machines | Not measured. At a tenth of the load, 13 voters with four lying had 105 to 142 |
| **Kafka** | |
| Transactions with Java, librdkafka and franz-go; a commit within two appends | Met; met. They were not released |
| Transactions of 100 records at half of `Emit`'s rate | Missed: 4% with one worker, and about 40% with 64 |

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
| Half the processor time; the same with stores | Missed |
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
