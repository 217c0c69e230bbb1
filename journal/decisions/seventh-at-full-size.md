# The seventh rules at full size

Latencies are p50 / p99 in ms. The machines are shared virtual ones, so only runs on one cluster can be compared. The shape has 268 machines: 7 voters of 8 cores, 42 stores of 6, 28 relays of 3, 20 producers' machines of 4, 170 workers' of 2, and one that keeps the time.

## The questions

One machine cannot carry 400,000 events/s, and at the rates that it can carry, fixed costs hide those that grow with the load.

1. Where do voters, stores, relays and clients spend their time at the full load, and where does a voter spend it in the worst day's rush, with 4,096 lanes and 5,000 producers? [The last runs](spool.md#on-separate-machines) found its loops full, and had no profiles.
2. Which length of [beat](beats.md), and how much patience, give the best tail and cost at the full load? Do `late.toml` and `worst.toml` now hold, with the quicker sweep and the debts for trickling sources?
3. Does delivery now level off on the worst day, with homes that leave slow stores and spools that keep their room? Why do workers lose their connections to sources? Stores get 8 cores for this, since the machines' tunnel takes 2.5.
4. The third cluster had the beat slower than `00f8e015`. Does a beat of 8 or 12 ms mend that, and at what cost? Do `late.toml` and `brief-day.toml` hold a second time?
5. Does `everything.toml` keep its promises across four sites, with a real partition and loss of power?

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
