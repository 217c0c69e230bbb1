# The seventh rules at full size

Latencies are p50 / p99 in ms. The machines are shared virtual ones, so only runs on one cluster can be compared. The shape has 268 machines: 7 voters of 8 cores, 42 stores of 6, 28 relays of 3, 20 producers' machines of 4, 170 workers' of 2, and one that keeps the time.

## The questions

One machine cannot carry 400,000 events/s, and at the rates that it can carry, fixed costs hide those that grow with the load.

1. Where do voters, stores, relays and clients spend their time at the full load, and where does a voter spend it in the worst day's rush, with 4,096 lanes and 5,000 producers? [The last runs](spool.md#on-separate-machines) found its loops full, and had no profiles.
2. Which length of [beat](beats.md), and how much patience, give the best tail and cost at the full load? Do `late.toml` and `worst.toml` now hold, with the quicker sweep and the debts for trickling sources?
3. Does delivery now level off on the worst day, with homes that leave slow stores and spools that keep their room? Why do workers lose their connections to sources? Stores get 8 cores for this, since the machines' tunnel takes 2.5.
4. The third cluster had the beat slower than `00f8e015`. Does a beat of 8 or 12 ms mend that, and at what cost? Do `late.toml` and `brief-day.toml` hold a second time?
5. Does `everything.toml` keep its promises across four sites, with a real partition and loss of power?
6. Who waits for whom, for each bundle and block, with and without liars? Do blocks that keep to no beat, eager bundles or fewer threads shorten the wait for a block?
7. On the same servers, with the clients on few machines: what do free blocks, moving late streams, an earlier cut of slow stores and quicker pulls each gain?
8. With free blocks, warnings before stalls and rationed appends, do the main job, `late.toml`, `brief-day.toml` and `worst.toml` hold on stores of 6 cores? What do a storm of 2,700 workers, 20,000 producers and a lost site cost?
9. Do `brief-day.toml` and `worst.toml` hold once a ration needs a deep backlog, and handshakes that have begun end first?
10. Why do workers still fall silent after every server is killed? Which dials and connections fail, and does it happen without turns for handshakes, or without the ration?
11. With the last build, what is the main job's p99 beside two liars, in turn with `00f8e015`, and does the leader still change in the first seconds?

Each figure is one run. "Stolen" is the cores that all hosts lost to other tenants.

## The first cluster: profiles

It ran `5afbac15`, with 124 and 144 cores stolen.

| Run | Result |
|---|---|
| Healthy | 114 / 415. One voter's host lost 4 of its 8 cores |
| The worst day's sizes, two liars and a rush | It never carried the load: 360,000 to 440,000 events/s were appended, and 334,000 delivered |

Neither profile has a peak. A store's time is 17% system calls, 15% copies, 10% hashes, 8% AES and 7% signatures. A voter's is 14% system calls, 13% the scheduler, 10% execution, 9% allocation and 5% signatures. [Room in the voter](room-in-the-voter.md) followed from these.

I first blamed the window of appends, since every relay's was full while voters had idle cores. It was only holding the queue at its designed length. The queue was at stores.

## The second cluster: the beat, and a collapse

It ran `3be8e9ba`, with the first form of the beat unless said.

| Healthy run | p50 / p99 | µs an event, for all processes | Stolen | Leader changes |
|---|---|---|---|---|
| `00f8e015` | 95 / 284 | 279 | 150 | 0 |
| No beat | 115 / 425 | 238 | 132 | 1 |
| 16 ms, with profiles on | 86 / 150 | 262 | 126 | 0 |
| 16 ms, and no extra block for bundles that miss it | 77 / 142 | 236 | 118 | 0 |
| 12 ms | 116 / 696 | 226 | 126 | 4 |
| 24 ms | 123 / 202 | 221 | 118 | 1 |
| 16 ms, with half the patience | 156 / 445 | 239 | 161 | 4 |

Agreement took 24 to 29 ms wherever the leader had changed, and 9 to 14 elsewhere. So the leader's host decided more than any variant did.

`late.toml` passed, but drained at only 700,000 to 900,000 events/s, and was level after 19 s. Acknowledgements' p99 was 2.1 s. Appends were strained, so owners earned only their least, which is twice the load.

**`worst.toml` collapsed,** with 131 cores stolen. It broke no promise of safety, but healthy workers lost 113 lanes, and over half of the events were never delivered. It had two phases.

1. **Too few sound machines.** Two honest members each had a store that lost 3.5 of its 6 cores. Every lane's events lie at all six stores, so those members were no use as sources. Beside two liars, three were left, and each had to send every event. They sent 300,000 to 490,000 a second, on machines that were four fifths busy. Workers took 15 s to settle on them.
2. **The spools lost their room.** From 50 s, gathering fell away and disks filled. Delivery fell to between 100,000 and 200,000 a second, while appends went on at 450,000. That is a fault of ours, since overload must level off.

I tried to bring about the slow settling in the simulator, with two liars, two members on narrow links and a backlog of 10 s. It drained in 7 or 8 s in each of two seeds. That did not change when a worker that was held up tried all its spares at once, or when it gave rationed sources no more time. So I kept neither.

## The third and fourth clusters: catching up holds, and the beat is no quicker

They ran `cec483fd` and `dbca7a77`. Those have [swept events that push others out of a full spool](sweeping-from-memory.md) and [smaller shares for slow stores](crowded-stores.md). Stores had 8 cores and not 6, and the hosts were quieter. So these runs cannot say which of the four ended the collapse.

| Run | Third, with 86 to 97 cores stolen | Fourth, with 43 and 47 |
|---|---|---|
| `late.toml` | Usual after 9 s, at up to 1,600,000/s. Acknowledgements' p99 was 131 | 10 s, 1,400,000/s and 127 |
| `brief-day.toml` | Usual after 7 s, and it passed. The steady p99 was 129 | 8 s and 182. **It failed,** since two lanes were lost for stalling, 5 and 7 s after the outage |
| `worst.toml` | Usual 14, 16 and 21 s after the rush, the freeze and the kill, with a usual p99 of 202. **It failed:** four lanes were lost for stalling, and rogues' lanes were late until 13 s after the freeze | Not run |

All events were delivered. On the worst day, appends drained at 500,000 to 700,000 a second. Relays that sent 30,000 events a second to seven members had their links full up to nine tenths of the time, and honest voters waited 150 to 400 ms for payloads. So the relays' links are probably the limit now. The lost lanes are not traced, since the records lack sources' debts and lanes' clocks.

I had suspected that busy homes fell silent, and that workers left them needlessly. A build that noted each cause showed no more ended connections than the freeze and the kill account for.

| Healthy run | Beat | p50 / p99 | Servers' cores | Stolen |
|---|---|---|---|---|
| Third | 16 ms, as built | 76 / 132, 76 / 142 | 51, 54 | 96, 116 |
| | `00f8e015` | 56 / 122 | 64 | 117 |
| | 16 ms, over two topics | 86 / 177 | 56 | 134 |
| Fourth | 16 ms, as built | 60 / 100, 58 / 86 | 57, 55 | 52, 36 |
| | 12 ms | 58 / 115 | 67 | 62 |
| | 8 ms | 49 / 75 | 75 | 48 |
| | 6 to 8 ms | 65 / 105, 60 / 90 | 73, 75 | 65, 59 |
| | `00f8e015` | 51 / 79, 55 / 104 | 75, 74 | 57, 59 |

At this size the beat saves a fifth to a quarter of the servers' cores, and adds 6 to 20 ms to the median. A shorter one gives back the saving, and shortened the tail in only one run of four. So the length stays. At every length an event waited 15 to 18 ms between its sync and its block on the fourth cluster, where the beat should have left almost none. A block needs five members' stores for each stream, so that wait is probably for the fifth. It is the largest stage, and the next to work on.

## The fifth cluster: the worst day across sites collapses

It ran `e6c0a3ea` once through `everything.toml`, with the lab's own delays of 20 to 65 ms between four sites. The partition and the loss of power were real. Other tenants took 146 cores.

**It failed.** Of 64 million events, 58 million were acknowledged and 38 million delivered, and healthy workers lost 593 lanes. No promise of safety was seen to break, but the lab could not read the backlog in time, so **whether any event was lost was not judged.** Nor was it in the second cluster's collapse.

One honest voter's host lost 5.4 of its 8 cores. That voter fell behind at once, and its member served no worker throughout. So a voter with under three cores does not keep up, and beside the two liars, three members were faulty. Two more had stores that lost 2.6 to 4.5 cores.

| Seconds | Delivered a second |
|---|---|
| 10 to 60 | 300,000 to 725,000 |
| 60 to 95 | 140,000 to 440,000, as those two members fell away |
| From 105 | Under 100,000. Stores' disks were full from 118 s |

So delivery still decays under a lasting overload, though later than in the second cluster. Appends go on while it does, and fill the disks. Next, appends should give way to a group that is late as a whole and losing ground, long before disks are short, in a way that no stopped or hostile group can bring about.

## The sixth and seventh clusters: who waits for whom

[Their traces](where-time-goes.md) led to [free blocks](free-blocks.md). The seventh had 89 machines.

## The eighth cluster: the main job is quicker, and the ration does harm

It ran `518f7c22` on the usual shape, with stores of 6 cores and the package's TCP settings. "Covering" is that build with [the new choice of sources](lagging-sources.md), which was merged afterwards. One honest voter's host lost over 4 of its 8 cores throughout. The machines allowed each process 20,000 open files, and refused to raise that.

| Main job, in this order | p50 / p99 | Servers' cores | Stolen |
|---|---|---|---|
| Two liars. Some machines began it up to 9 s late, by my mistake, and the leader changed twice | 56 / 325, and about 80 from its eighth second | 55 | 65 |
| Two liars, `00f8e015` | 39 / 87 | 64 | 46 |
| Two liars, covering | 42 / 67 | 52 | 53 |
| Healthy | 45 / 79 | 53 | 66 |
| Healthy, `00f8e015` | 58 / 102 | 61 | 74 |
| Healthy, covering | 52 / 104 | 50 | 60 |

Agreement took 5 to 14 ms in these, by how crowded the fifth voter was, and that moved the medians more than the builds did.

| Run | Result |
|---|---|
| `late.toml` | Usual after 8 s, at up to 1,660,000/s. Acknowledgements' p99 was 127 |
| `brief-day.toml` | No lane was lost, and the steady p99 was 91. **It failed,** since it was usual only after 18 s |
| `worst.toml` | **It failed.** Appends never caught up after the rush, and delivery never did after the kill. Healthy workers lost 7,870 lanes, all after the kill. No event was lost, and every promise held |
| 2,700 workers join 300 within 3 s, on 4,096 lanes | No lane was lost, and none stood still for over 0.8 s. The worst second's p99 was 840, and about 200 once all had joined |
| 20,000 producers | 134 / 374, with no send refused. The first three seconds had a p99 of about a second |
| Four sites, and the leader's is silent for 10 s | 166 before. The others' p99 was 1,800 and 980 in the first two seconds, and about 340 until the site came back. That cost two seconds of about 1,000. No lane was lost |

[The ration of appends](appends-give-way.md#at-full-size-it-fired-falsely) caused the first failure, and the first part of the second. With 3,000 workers or 20,000 producers, the first wall was the loop of execution on crowded voters, which was 77 and 88% busy. Most of the 20,000 producers' time went on waiting for their turn to send, a mean of 75 ms.

## The ninth cluster: half of the last release's tail, and the worst day fails again

It ran `ea8e8272`, with 86 to 114 cores stolen.

| Run | Result |
|---|---|
| Two liars, `00f8e015`. Some machines began it up to 4 s late, within its 11 s of setting up | 101 / 333, with 114 cores stolen |
| Two liars | 63 / 159, with 102 stolen |
| `brief-day.toml` | No lane was lost, and the steady p99 was 166. It was usual after 15 s, with appends rationed to 530,000 a second or more. The run failed only because one liar had no chance to tell one lie |
| `worst.toml` | **It failed as before.** The ration began in the rush and never ended, and 8,013 lanes were lost after the kill |

## The tenth cluster: the worst day levels off, but is never usual

It had 112 to 127 cores stolen, and one honest voter lost 4.3 to 5.5 of its 8. Three short runs that counted dials found [why workers fell silent](../bugs/brokers/producers-crowd-out-workers.md). The rest followed, each with the fix that was at hand.

| `worst.toml` | Acknowledged, of 64 million | The group's largest backlog | Lanes lost | Any event lost? |
|---|---|---|---|---|
| No ration | 34 million. Disks were full at 83 s | 21.6 million | 273 | Not judged |
| A ration that begins 6 s later, and grows slowly | 56 million | 2.7 million | 12 | No |
| **`3c1b114e`,** whose ration grows quickly while the group is level | 60.6 million | 2.2 million | 6 | No |

So the ration is what keeps these machines from collapsing, and the restart no longer ends sessions. **All three runs failed.** Beside the liars and that voter, the machines could deliver only about the load itself, so the rush's backlog stayed at the producers. Members share a ration evenly, so it gathered at the busiest, whose sends waited up to two minutes. The last build's appends still swing between 290,000 and 590,000 a second, every 8 s or so. In the 12 s after the load ended they fell to 280,000, though producers had events waiting, and I did not trace that.

`brief-day.toml`, with the second of those builds, lost no lane and was usual after 19 s. No ration held it back then, so the machines' spare capacity decided that. The main job beside two liars, with the last build, had 60 / 369. Its leader changed twice in the first seconds, and its later seconds had a p99 of 105 to 171.

Reading its records later showed two more things. [A full relay starved some of its producers](../bugs/brokers/full-relay-starved-producers.md), which explains the waits of minutes. And five of the six lost lanes were [a leaving worker's](../bugs/groups/debts-that-did-not-count.md), whose time ran out in the outage.

## The eleventh cluster: the last build is no quicker on very crowded hosts

It ran `34bc3224`, on what was left of the budget: 99 machines with 485 cores. Voters and stores were as usual, with 21 relays. The producers shared 6 machines of 4 cores, and the workers 22. Other tenants took 16 to 28% of all cores, where they had taken 6 to 18% of the usual shape's. In each of the four runs that I looked at, four to six of the seven voters lost 1.4 to 5.5 cores.

| Run, in this order | p50 / p99 | Acknowledgements' p99 | Servers' cores | Stolen | Leader changes |
|---|---|---|---|---|---|
| Two liars | 133 / 748 | 256 | 55 | 97 | 0 |
| Two liars, `00f8e015` | 128 / 333 | 223 | 57 | 80 | 1 |
| Healthy. **It failed,** since a worker lost a lane | 174 / 3,277 | 445 | 51 | 134 | 0 |
| Healthy, `00f8e015`. It failed, since sends were not acknowledged in time | 228 / 3,277 | 3,400 | 54 | 116 | 0 |
| Two liars | 122 / 727 | 471 | 50 | 86 | 1 |
| Two liars, `00f8e015` | 128 / 579 | 369 | 62 | 93 | 0 |
| `late.toml` | | 7,782 | 60 | 106 | 1 |

No promise broke. **Beside liars the last build had the worse tail in both pairs.** The hosts changed so much between runs that two pairs can neither show nor rule out that the build is the cause. Earlier builds of these rules had the better tail in two pairs, and one machine shows none of this.

- In the first run, every workers' machine had a p99 of 600 ms or more, from the eleventh second on. Two honest voters were crowded and a third member had a slow store, so beside the liars only two members were sound.
- In the healthy run and the second with liars, one workers' machine lost 2.4 to 2.6 of its 4 cores. It had a twenty-second of the events, so it set the p99. Its own was 8,684 and 2,294, and the other machines' 451 to 799. The lane was lost in that run's thirteenth second, while its worker waited for vouchers and commits.
- Both times that the leader resigned, it named the quiet fourth broker, and passed over two crowded ones. The longest gaps in acknowledgements in those runs were 29 and 60 ms, where a change had cost 239 and 303 between blocks.
- **`late.toml` missed both goals.** The group drained at 615,000 events/s and was level after 16 s, but producers were still 3 s behind when the load ended.

## What was not run

The budget for machines went on the worst day's failures. `worst.toml` and `brief-day.toml` did not run with the last build. Nothing ran on 1,000 machines, with 13 voters or at 2 million events/s, and `everything.toml` did not run across sites again.
