# The flow of appends

Appends are governed by grants of bytes and by paces of messages, which `internal/protocol/credit` draws in its opening comment.
The first sections give today's choices and what is still wrong. The rest are the decisions that led there, oldest first, with the names and figures of their time.

Unless stated, the figures before those older decisions are from single runs of the clearing scenario on one 32-core machine, whose host had other tenants. Latencies are p50 / p99 in ms.

## One gap was paid three times

A relay spaced batches by the whole gap between blocks, and held a busy producer's results for 43 ms. On separate machines at 400,000 events/s, acknowledgements had a median of 46 ms
and deliveries 33. Batches now wait for half of that gap, and results for two batches and a bundle, which is 13 ms at that load.

| Load | Before | Half the gap (kept) | No part of the gap |
|---|---|---|---|
| 20,000/s from 14 producers; the servers' cores | 22 / 40; 12.9 | 21 / 35; 15.9 | 24 / 42; 18.3 |
| 100,000/s, on a quiet host | 87 / 156 | 86 / 145 | 83 / 146 |
| Its acknowledgements | 96 / 189 | 99 / 159 | 95 / 159 |
| 100,000/s, on a busy host | 132 / 364 | 106 / 207 | |

I had meant to leave blocks out of the pace altogether, and bundles without a floor. Leaving blocks out cost two cores and gained nothing. Bundles keep their 3 ms, since 14 relays would otherwise send
a frame for nearly every event at light load.

The rule for a shortage of processors is nearly a switch, and I expected a gentler one to win. A fifth of the multiple gave 84 / 220 and 84 / 207, against 86 / 145. Fixed gaps of 8, 16 and 24 ms gave
108 / 228, 91 / 212 and 91 / 200 on the busy host. So it stays. The machine uses 24 to 28 cores at any of these paces, with a flat profile, and no pace halves its p99.
At 200,000/s it held in one run on its disk (200 / 1,208) and one in memory (113 / 218), and fell 2.5 s behind in two (538 / 2,580 and 809 / 2,867).

### Half of a long gap cost more than it gained

On a 32-core machine that ran nothing else, at 100,000/s for 15 s, half the gap was dearer than `9d8c7ae` and no quicker. Batches waited 6 ms less, but the extra ones took
processors, so the leader spaced blocks further and gave the time back. Batches now lead blocks by at most 4 ms, which changes nothing while blocks are 8 ms apart or less.

| Runs in turn | p50 / p99 | The busiest broker's µs an event | A relay's cores |
|---|---|---|---|
| `9d8c7ae` | 92 / 287, 83 / 154, 76 / 140 | 15.9, 16.2, 16.5 | 0.25 |
| Half the gap | 83 / 147, 82 / 150 | 17.5, 17.6 | 0.30 |
| The gap less 4 ms (kept) | 90 / 159, 85 / 154, 76 / 133 | 16.3, 16.3, 16.4 | 0.25 |

The simulated `Outage`, whose cores are short, may pay for it: four seeds recover in 4.6, 6.0, 3.8 and 3.8 s, against 3.3, 4.4, 3.3 and 4.6, where the goal is 5.

An earlier three pairs gave 114 / 289, 75 / 138 and 77 / 137 for `9d8c7ae`, and 83 / 157, 2,191 / 6,308 and 86 / 164 for half the gap. That build also overlapped heights on one site when syncs queued.

## A grant that never bound

Offered 450,000/s, a batch took 2 to 8 s while its bundle took 0.2 s. A relay offered its producers twice its own grant, but read only 2 MiB past that grant. So it never saw enough demand to lower
their grants, and the backlog sat in sockets. Producers left relays as slow 340 times, and lost 151 connections. A relay now offers at most 1 MiB more than its window.
In three runs a batch then took 0.5 to 1.3 s, at most 20 connections were lost, and producers moved 81 to 242 times. No lane was lost in any run.

Guests had no grant, since a hostile relay could have slowed them unseen. They now obey one, and count the wait for it against the relay. A producer that moves sends its batches again only as the new relay grants.
At first the relay's pace was taken off every batch's wait, though it holds back no full batch. With a grant of one byte and the longest pace, a guest saw a lag of 14 ms while its batches waited up to 270, and it stayed.
A full batch's wait now counts from when it filled. A relay can still cost a guest four times the brokers' delay and 50 ms, as it can by holding results back.

## The window can close on itself

This is shortened, and not removed. [A later fix](../bugs/brokers/window-stays-shut.md) ended the cases in which it lasted. In one overloaded run the rate fell from 300,000/s to 66,000 with idle processors, and the same run in memory did not. I blamed the disk's bandwidth, but on another
machine a plain probe wrote 33 GB at a steady 1.3 to 2.0 GB/s. In the slow run, syncs had made a trip 228 ms, and a member's window was 2 MB.

Adding 28 ms to every sync at 100,000/s shows the cause. A trip is then longer than the window allows for, however little is in flight. The window lowers the rate, and the rate lowers the window.
`go test ./internal/protocol/credit -bench SlowerTrips` shows the same in the model.

| The window follows | Thousands of events a second, with slower syncs | In the model, at 400 ms | `TwiceTheCores` |
|---|---|---|---|
| The present rate (kept) | 25 for 4 to 6 s, and then 110 | 30 of 420 MiB/s | 101% |
| The peak rate, fading over 30 s | 70 to 98, and 110 after 11 s | 162 to 189 | 83% |
| The peak of a 2 s average | 62, falling to 40, with no recovery in 17 s | Passed a bound of 140 | 94% |

The first peak takes one large block for a high rate, which makes the next block larger. The second stays too wide for the least delay to be forgotten quickly, and too narrow for the load.

### Looking for a window with no such feedback

A window in proportion to the present rate closes on itself once a trip is longer than its time. One that never shrinks cannot tell a slower trip from a lower capacity, so
it must allow a long queue. Only sending less tells the two apart, which is what the probe does. I found no design that let the probe go and kept the queue short.

| Option | In the model, seconds under 70% of the rate once trips take 250, 300 and 400 ms | What it costs |
|---|---|---|
| Before | 11, 11, 8 | |
| The higher of the present rate and a 3 s average | 10, 11, 12 | It only closes more slowly |
| Forget the least delay sooner while the delay is a quarter over its allowance | 1, 2, 2 | A flood's delay passes for distance, and the flood is not held |
| Both of those | 1, 2, 2 | The same, and `TwiceTheCores` keeps 84 to 104%, not 101 to 113% |
| Probe after 1 s of such a delay | 2, 2, 3 | The probe holds modest members beside a flood |
| Allow 500 ms of queue, and have no probe | 0, 0, 0 | Overload waits 575 ms, not 210, and its shares are less even. `TwiceTheLinks` keeps 86 to 89%, against 73 to 96% |
| Probe after 1 s while the delay is over its allowance and the rate a quarter under its 5 s average (kept) | 3, 3, 3 | One more average. The dip at 400 ms is as deep, and the simulated overloads are unchanged |

On a 32-core machine that ran nothing else, 50,000/s rose to 400,000/s for 10 s. The first run was slow to rise on a busy host, and none collapsed, so they show only that the choice does no harm. It was not tried with slowed syncs on real processes.

| Option | Mean thousands a second, from 1 s into the burst to its end | A bundle's mean trip in ms | Lanes lost |
|---|---|---|---|
| Before | 165, 232 | 180, 156 | 0 |
| The sooner probe (kept) | 221, 219 | 163, 165 | 0 |
| 500 ms, and no probe | 211, 235 | 382, 326 | 0 |

The longer queue doubles the trip and carries no more. In all six runs the last 6 to 8 s of the backlog drained at only 100,000 to 135,000/s, with 230,000 to 260,000 just before.
I suspect that the one or two members with a backlog left are then held as floods, and have not tested that.

### The first seconds

Overload also dips in its first ten seconds, to between a third and a half of the later 220,000 to 280,000/s. The clients' loops are then up to 70% busy, and I suspect the fresh memory that their buffers take.

## Three rules that were tried without

| Rule | With it | Without it | Choice |
|---|---|---|---|
| The probe, with syncs slower by 18, 28 and 50 ms | 100,000/s; 110,000; 65,000 | The same | Kept. The model misses it at trips of 200 to 325 ms. So did a real run with a window that followed the peak: 83,000/s for good, against 110,000 |
| Spacing newcomers: 2,000 and 5,000 producers | 189 / 522; 492 / 1,434 | 253 / 635; 492 / 1,577 | Kept |
| Leaving a slow relay of one's own member, beside a relay that is stopped for 60 ms at a time | 56 / 548 | 55 / 136 | Kept. That relay still carried its load, and four runs on separate machines, described below, had needed the rule |

## Batches, bundles and deliveries are spaced by the cluster's own delay

### The problem

The baseline (`853549b`) ran the clearing scenario on 35 virtual machines at about 280,000 events/s, with latency growing without
end. At 200,000/s it held, at 62 / 102 ms (p50 / p99). On one busy 32-core machine, 50,000/s took every core.

Temporary timers in every stage, at 200,000/s, gave these medians:

| Stage | ms |
|---|---|
| A bundle arrives, until it is synced | 2.4 |
| One vote's sync | 1.1 |
| One block | 16 |
| A bundle arrives, until it is ordered | 33 |
| Executing a block | 5 to 6 |

Three syncs explain 3 ms of a 16 ms block. The rest was the network: these machines pass all traffic through one tunnel, and a vote waits
behind every packet before it. A plain TLS ping between two brokers took 3.0 / 8.8 ms under our load, against 1 ms idle. So the cost to cut was
the number of messages, and the profile agreed: it was flat, and most of it was paid for each message, not for each byte.

### What was tried, in order

Each row is one run of 12 to 16 s. The machines' speed changed from minute to minute, so only rows of one table compare.

| At 200,000/s | p50 / p99 | Blocks a second |
|---|---|---|
| Baseline | 62 / 102 | 62 |
| Fresh reports to the leader only, commits every 500 ms and not 200, deliveries never in one burst | 47 / 86 | 87 |

The burst was our own doing. A consumer that had had nothing for two ticks was served at once. Blocks were more than two ticks apart, so
*every* consumer was, at the very moment that the next proposal went out.

Then the fixed pace (5 ms batches, 2 ms bundles, 8 ms ticks) gave way to parts of the time that a relay waits for a result:

| At 250,000/s | Batches, bundles a trip | p50 / p99 |
|---|---|---|
| Faster, and ticks of half a block | 8, 14 | 58 / 97 |
| First guess | 4, 8 | 49 / 88 |
| Slower, one disk write at a time, reports 2 ms apart (chosen) | 3, 4 | 45 / 71 |
| First guess, with TCP's CUBIC in place of BBR | 4, 8 | 49 / 80 |

I expected the faster pace to win, since it waits less. It lost even at the median: each message saved shortens all seven hops.
I also suspected BBR of pacing our small votes. It made no difference that I could tell from noise.

Fixed against following, at 400,000/s on the first machines: 255,000/s delivered with the fixed pace, 358,000/s with the following one.
The fixed pace is the baseline's, and the first following one is `909a9a0`'s rule.

### Later corrections

- **The cap.** Spacing stopped at 20 ms, for the sake of distant sites. A machine that is short of processors then stayed short: p99 583 ms at
  50,000/s on a quiet 32-core machine. Now only the part that distance explains is capped low, and the part due to queueing may reach 80 ms.
- **5,000 producers** start with no pace, since a relay tells it only with an answer. Their first second of one-event batches stalled their
  relays, they all moved, and p99 stayed at 3 to 7 s. A producer now spaces batches by half of how overdue its oldest one is.
- **3,000 workers** made each broker send 64,000 frames and 12,000 statuses a second, and probe every idle connection each second: 30,000
  packets a second with no load at all. The tick may now reach 100 ms, statuses take turns, and idle request connections are probed every 30 s.
- **Vouchers** were a quarter of a block's execution, on the one serial loop. They are now checked when the request arrives.
- A larger garbage-collection target on brokers (300%) was worse, 573 / 4,055 ms against 78 / 160: touching fresh memory is slow on these machines.
  Relays and clients, which keep a few megabytes, collected 20 times a second, and got a floor instead.

### Slower still: a trade-off

`4227b67` has the pace above. Its successor spaces batches by half a trip and bundles by a third, and ticks at twice the time between blocks.

| p50 / p99 | `4227b67` | Slower (kept) |
|---|---|---|
| One 32-core machine, 100,000/s, alternating | 200 / 1,413, 119 / 338, 113 / 266 | 110 / 251, 106 / 223, 95 / 192 |
| Separate machines, 150,000/s, alternating | 65 / 140, 65 / 108 | 70 / 128, and one run spoilt by a starved relay |

It wins every pair where processors are short, and costs about 5 ms of the median where they are not. I kept it, with a bound of 3 ms for each
producer so that small clusters do not pay. I am not sure of this one: on links with room to spare, the tighter pace is probably better, and
I had no such links left to try.

The spoilt run taught something else. In four runs one member's latency grew without end, and each time its relay was on a machine that had
lost 45% of its processor to other tenants. The rule that only silence counts against a relay had left producers no way off a slow one. They
now move among their own member's relays, by lot and with nothing resent.

### Not tried

Sending the next proposal when the leader locks, or before its own sync, would save one or two of about nine steps, and make more blocks.
Given that fewer messages won every comparison above, I did not expect a gain.

### Since then

The pace above was too slow where processors are free, and too quick where they are not. [Cheaper batches](#make-a-batch-cheap-and-send-more-rather-than-align-the-waits) and
[a direct sign of shortage](#a-cluster-that-is-short-of-processors-must-leave-some-idle) replaced it.

### Tuning again at 400,000 events/s

After [turns by height](delivery.md#deliveries-take-turns-by-block-height), on separate machines, one run of 14 to 18 s each. Only rows of one group compare. p50 / p99 in ms:

| Group | Change | Result | Kept |
|---|---|---|---|
| First | None: batches at a fifth of a trip, and bundles at a tenth | 44 / 75 | Yes |
| | Both at a third | 50 / 92 | No |
| Second, on slower machines | None, run first and last | 83 / 333, 60 / 110 | |
| | Batches at an eighth | 63 / 123 | No |
| | Deliveries 25 µs apart, not 50 | 70 / 154 | No |
| | Checkpoints each GiB, not each 256 MiB | 66 / 119 | No |
| | CUBIC in place of BBR | 63 / 118 | No |
| | A spare source after 5 ms, not 20 | 55 / 101 | Yes |
| Third | None; the spare after 5 ms | 58 / 108; 60 / 100 | |

The two unchanged runs of the second group differ by more than any change did, so it shows only that none is a large gain. The quicker spare was best twice, and in the
third group cut the longest stall of a lane from 194 to 80 ms. One earlier round of these runs was worthless: I started a second cluster beside it, and two relays then failed to start.

Six seeds of the simulated overloads could not tell the kept code from three others: without the early word to a newcomer, without the word to wait, and with a limit on what one stall adds to a member's delay.
`Outage` took 3.5 to 5.9 s as it is, and 3.7 to 5.5, 3.5 to 7.0 and 3.7 to 5.2 in those. The first two answer thousands of producers and real sockets, which these cases lack, so they stay.

## Near a link's limit, nothing may be sent twice

### The problem

Every broker must take in every byte: 436 MB/s at 400,000 events/s. The probe had measured 790 MB/s into such machines. On the days of these
runs the same probe got 390 to 660 MB/s, and in a bad hour 250 to 420. So full load is 80 to 100% of a broker's link, and whatever the cluster
wastes after a hiccup, it never earns back. Counters showed where the waste was:

| Waste | Seen | Cause |
|---|---|---|
| Pulls | Up to 670 a second on a slow broker; a quarter of another's hashing | An ordered bundle was pulled after 10 ms, though it was only queued behind others on the same full link. It then arrived twice |
| Relay changes | 13 to 33 a second from each machine of producers | A batch over 100 ms old counted against its relay, though results kept coming. Each change resent all in flight |
| Uneven relays | One relay with twice another's load | Producers picked at random, and the lab gave every member two relays whatever its traffic |

### What was done

- A broker pulls after 10 ms only while at most f members' bundles are late. Then a relay or its link is the likely cause, and a hostile relay
  must not be able to hold up execution. With more, it waits for as long as the relay keeps sending. I first tried a fixed 250 ms there: a
  broker that fell further behind than that pulled everything again (505 pulls a second, 2.4 s behind).
- A producer counts only *silence* against a relay, for twice as long as its batches have been taking.
- Producers take a member's relays in turn, and the lab deals relays by traffic.

Before: 293,000 to 358,000 events/s delivered of 400,000, with latency in seconds. After, on other machines whose links took 530 to 660 MB/s:
all 400,000, at 56 / 136 ms. The two changed together with the machines, so I cannot split the gain. With 900,000/s offered, 469,000 were
delivered, and no worker expired.

### Pulls that race a relay

One collapse remained. A full link does not slow all relays alike: one or two fall behind, which looks like a bad relay, so their bundles are pulled after
10 ms and then arrive again. In one run four brokers took in 480 to 490 MB/s for a load of 436, stayed a second behind, and left the other three to feed
every worker (p99 2.7 s).

- **A budget for pulls** would let a hostile relay hold up two honest brokers once it was spent. Rejected on paper.
- **Telling the relay to skip** cannot recall what is already in its socket, which is up to 4 MB, or 130 ms of its stream.
- **Closing the connection** drops that too, and the relay already knows how to start again from the first missing bundle. Chosen, after 512 KiB of
  repeats in a row. It is three lines.

### What the rule against two liars costs in pulls

Only members that are [about as late](hostile-costs.md#two-members-that-act-together) now count towards a full link, so honest brokers might pull more. I counted pulls in simulated time, with the rule and without it.

| Case | Without | With |
|---|---|---|
| `TwiceTheLinks`, mean of 16 seeds: MB pulled in a run, and share of the peak | 1.8, 104% | 3.0, 104% |
| `Outage`, mean of 4 seeds: MB pulled | 0.37 | 0.41 |
| `TwiceTheCores`, and `BenchmarkDelivery` on slow machines: pulls | 0 | 0 |
| One store of seven is cut off for 300 ms of each second: pulls in 3 s | 265 | 265 |
| Its relays stall one after another, 60 ms apart | 706 | 698 |
| They all stall for 200 ms, or its link dips or stays full | 0 | 0 |

So full links pull two thirds more, and that is under a second of one broker's link in a run of about 40 s. The rule stays.

### A refill that makes the next gap

In runs of 3 minutes on machines that had become slower, one broker installed 7 checkpoints in a run, and 12 when it was one of only five honest ones. Each time it
went live, began to fill in history at 96 MiB/s on a link with less than that to spare, and was 2 s behind again within 4 to 10 s. It took in 539 MB/s for a load of 436,
and served almost nobody. Its disk filled too, since bundles that a checkpoint skipped are kept until no gap may want them. Runs of 15 s had never shown this.

The refill now drops to 8 MiB/s while new events are late at that broker. It does not stop, because a hostile relay can make them late.

| p99 of three runs of 3 minutes at 400,000/s, ms | Healthy | One dead and one lying broker |
|---|---|---|
| Before | 717, 1,096, 136 | 379, fell behind, 10,076 |
| After | 120, 584, 95 | 1,055, 155, 164 |

I also swapped the three slowest machines between the two, so again I cannot split the gain. Brokers still installed up to 5 checkpoints in a run.

### A wrong guess

When a later run collapsed again I blamed my newest change, a floor under the garbage collector. The earlier binary, run straight after on the
same machines, collapsed in the same way (p50 1,884 against 1,905 ms), and so did the probe. Since then every figure has the probe beside it.

## How a producer tells a bad relay from a stalled cluster

### The problem

A producer whose batch is late must leave a frozen or censoring relay within about 250 ms. But during a leader change every
batch is late, and if all 210 producers resend through other relays, each broker gets the whole backlog twice just as it recovers.

### Options (on paper)

1. **A fixed timeout.** Either slower than a leader change, or a storm.
2. **Ask the relay.** A hostile one says "stalled" for ever.
3. **Poll brokers' heights.** Needs two samples, and an idle cluster makes only a few blocks a second, so it cannot answer in time
   when the frozen relay carried all the traffic.
4. **Send a no-op request straight to the brokers.** It is answered only when ordering and execution both work. If it comes back and
   the batch still does not, the relay is at fault. Chosen.

An overloaded cluster answers requests but not batches, which looks like a bad relay. I first doubled the producer's patience at each move,
which was not enough: [another section](#near-a-links-limit-nothing-may-be-sent-twice) has what replaced it. Blame attaches to the relay's member, since a hostile member can open new streams at will.

## Make a batch cheap and send more, rather than align the waits

### The problem

At 400,000 events/s an event waited up to 14 ms for its batch, and then up to 8 ms for its bundle. Sending more often
[had lost before](#batches-bundles-and-deliveries-are-spaced-by-the-clusters-own-delay). A profile showed why it might: on the producers' machines, checking f+1 signatures for each
*result* took 47% of all processor time (47.6 of 102 s, at 34,000 batches/s). Signing the batch took 11%. No consumer waits for a result.

### Aligning the waits (not built)

A relay could give its producers a phase, so that a group's batches arrive together and the bundle is sealed when the last is in.
I tried it in a model, not in the product: 15 producers in two groups, each batch late by a random time with the mean shown, and a
timer for stragglers. These are p50 / p99 in ms, from an event to the seal of its bundle.

| Pace | Mean jitter | Independent | Aligned | Bundles a second |
|---|---|---|---|---|
| 14 ms | 0.5 ms | 11.0 / 20.1 | 8.4 / 15.6 | 142, 142 |
| 14 ms | 1 ms | 11.5 / 21.0 | 9.7 / 18.0 | 142, 143 |
| 5.3 ms | 0.5 ms | 4.5 / 8.2 | 3.9 / 7.3 | 377, 389 |
| 5.3 ms | 1 ms | 4.9 / 9.8 | 4.7 / 8.5 | 377, 485 |
| 20 ms | 4 ms | 18.9 / 38.0 | 18.0 / 33.0 | 100, 130 |

Alignment trades the wait for a timer for the wait for the slowest of the group. At the old pace it saves 3 to 4.5 ms of the p99. The quicker pace
alone saves 11, and then alignment is worth about 1 ms, for a shared clock in the protocol. The model also gives it a perfect clock.

### What was built

- Each result holds the hash of the one before it. The relay gathers a busy producer's results for 40 ms and proves only the last.
  A result that no other will follow goes at once, so a caller that sends and waits loses nothing.
- Batches are spaced by a fifth of a trip, not half, and bundles by a tenth. A bundle of half the size also leaves its relay in half the time.
- Signing moved to the library that already checks signatures: 17 µs against 38, on a busy machine.

On separate machines at 400,000/s, with other changes in both: p50 / p99 of 44 / 75 ms with a fifth and a tenth, and 50 / 92 with a third for both.
The price is the acknowledgement, which comes about 20 ms later for a busy producer on a busy relay.

### Options that lost

| Option | Why |
|---|---|
| Checking the f+1 roots as one batch | 103 µs against 128. Too little beside sending a seventh as many |
| A cache of checked roots for all of a process's clients | It would flatter the lab, where a thousand producers share a process, and help no real one |
| Checking a bundle's batches together in the relay | 26 µs each against 43, but 0.2 ms later, and one bad guest spoils every check |
| f brokers skip each stream's batch signatures | Safe, since any 2f+1 reports would still hold an honest checker. It saves 2/7 of 23% of a broker's time, but brokers would then store and report what they had not checked |
| Shorter event headers | About 14 of 1,071 bytes |
| One producer over several relays | Execution would have to hold early batches over from block to block. So seven producers at 400,000/s still put 430 MB/s on each of seven relays, and the weaker machines fall behind |

### Five thousand producers

They had 294 / 1,495 ms at 200,000/s. There were four causes.

1. Producers start with no pace, and brokers count them only every 250 ms. One-event batches left a backlog that drained at a quarter of the budget.
   A relay now paces producers that start together by their number. In a simulation of 80, 2,400 events took 2,267 batches before, and under half as many after.
2. Queueing could not slow them, as its spacing stopped at 80 ms and the budget's was 125. It now adds to that.
3. Every producer pinged the brokers after its first 100 ms: 1,239 of 1,250 in one process, in one second. Patience now grows with the pace, and the first pace with the relay's connections.
4. The budget was split evenly among members, so the one with 1,428 producers waited 250 ms, and the one with 238 waited 42. The first decided the p99.
   Members that are slow already now yield a part, which gives 125 to 140 ms for all but the smallest. One pace for all would let a hostile member slow everyone.

With the first three mended, separate machines gave 166 / 686, and a p99 of about 330 once settled. I had expected the start to be cured too. It still
took 6 s: five machines of four cores held all the producers, and their timers ran up to 640 ms late. With a pace longer than a trip,
no result has a successor on its way, so none share a proof.

### With stores, the budget counts for each

The budget of 40,000 batches a second was what one machine checks. With six stores a member it still paced 210 producers by 5.25 ms, and 80,000 took 1.1 ms off the mean on real machines.

| Option | With six stores | Verdict |
|---|---|---|
| A higher default | | It would overload brokers without stores |
| The setting times the fewest stores | 240,000 | At 125,000, a voter's executing loop was already 54 to 78% busy, and stores take none of that work |
| **The same, but never raised past 120,000** | 120,000 | Chosen. A higher setting stands as it is |

At 125,000, 5,000 producers had 86 / 241 ms at 400,000 events/s, on machines where 210 had 42 / 68. Their pace of 40 ms is 24 of the mean, and execution was 8.5, which is
[now cheaper](blocks.md#many-small-batches). The three producers' machines that I looked at were 87 to 97% busy, and sending alone had a p99 of up to 128 ms.
So that run's tail is largely theirs. Even so, a pace of 40 ms leaves only 60 of a goal of 100, and halving it would double what every voter executes on one loop.

## A cluster that is short of processors must leave some idle

### The problem

On one 32-core machine the p99 was 200 to 400 ms at 100,000 events/s. Even at 10,000/s the 21 servers took 15 cores.
So events were not the cost. Blocks follow each other at once, deliveries follow blocks, and batches follow the trip. Each stage speeds up until
something queues, so whatever one saves, the others spend. With [shared proofs](#make-a-batch-cheap-and-send-more-rather-than-align-the-waits) the machine was as full as before.

All figures are p50 / p99 in ms from single runs of 10 s, on an otherwise idle machine. Equal runs differ by half in p99 when it is full.

### Fixed paces, to see what there was to gain

| At 100,000/s (`c3d2fea`) | Blocks a second | p50 / p99 |
|---|---|---|
| As it was | 43 | 106 / 471 |
| Batches 20 ms apart | 54 | 88 / 220 |
| And deliveries 30 ms apart | 86 | 67 / 124 |
| Batches, deliveries and reports 30 ms apart | 129 | 79 / 136 |

I expected wider reports to mean fewer blocks. Workers' commits kept the leader busy, and the freed time went into 129 blocks a second. Brokers
used 1.8 to 2.1 cores in every row. So the block is the thing to space: deliveries, roots and votes all follow it, and waiting for it replaces waiting for a turn.

| At 100,000/s (`21f1184`): batches, blocks | p50 / p99 |
|---|---|
| Neither fixed | 101 / 338 |
| 15, 18 ms | 72 / 150 |
| 12, 25 ms | 78 / 138 |
| 20, 25 ms | 79 / 124 |
| 12, 35 ms | 75 / 133 |
| 20, 35 ms | 70 / 104 |

### Which signal

Separate machines want 5 ms and 10 ms, so nothing fixed will do. Queueing cannot choose either. A trip takes 30 ms on full links, where the quick
pace is right, and about as long on a shared machine at its best. A rule that follows queues also needs them, and so keeps the machine full.

Timers do tell the two apart. On its own machine at 400,000/s a broker's ran 1.1 to 3 ms late at p99. On a shared one, with other work too, they ran 15 to 100 ms late.
The spacing is a multiple of the mean lateness past 1.5 ms:

| Multiple (`21f1184`) | 100,000/s | 150,000/s |
|---|---|---|
| 0 | 101 / 338 | 118 / 310 |
| 40 | 77 / 157 | |
| 100 | 76 / 137, 71 / 132 | 88 / 155 |
| 250 | 72 / 111 | |

I had guessed 40. The best state has hardly any late timers, so the multiple must be high, and then the first version was too jumpy. Each leader and relay went by
its own timers. One pause of 8 ms would have slowed blocks for a second, and two-core relays on their own machines run as late as the shared
machine at its best. Now brokers exchange their lateness, everyone goes by the median, and the first 40 µs count for nothing.

Followers allow the leader no time for its pause, so a hostile one gains nothing. I first bounded it by the delay of the leader's quorum. Two liars
that looked slow only to the leader could then have it deposed, so the bound is from the f+1 fastest.

### The version kept (`16f6e70`)

| Multiple | 100,000/s | 150,000/s |
|---|---|---|
| 0 | 97 / 223, 88 / 251 | |
| 500 (kept) | 102 / 261, 83 / 149, 70 / 117 | 110 / 655, 88 / 146 |
| 1,500 | 79 / 137, 76 / 119 | 106 / 184 |

The host was busy with other tenants during the first figure of each cell, and nearly idle only during the last ones for 0 and 500. 1,500 won
its three pairs, but always ran second, and 500 did as well on the idle host. I kept the lower one, which does less harm if a separate machine
ever passes the threshold. At 400,000/s on separate machines the shortage was zero.

With 500, events of 100 B at 400,000/s had 97 / 174, and of 3 KB at 50,000/s 70 / 111. A burst from 75,000 to 150,000/s had 79 / 143.

One machine still misses its goals: 40 ms at 100,000/s, 100 at 150,000/s, and holding 200,000/s, where a tenth was never acknowledged in time. With 510 clients
that each check their own signatures, the pace that it can afford costs some 55 ms of waiting at worst.

## Overload in the simulator

### The problem

Four collapses had been seen on real machines, and over 100,000 seeds had shown none of them. Computing took no simulated time and every
connection had 1 GB/s, so extra work never slowed anything, and a rule that answers slowness with more work looked harmless.

### The model

Work runs at once, adds up its cost, and then holds a core for that long. What it sends leaves after the cost so far. Links give each connection
16 KiB in turn. With no limits set, 24 seeds had the same traces as before. Mean waits for a core are within 5% of an M/D/1 queue's.

The costs are the measured floors for a TLS write, a hash and a signature check. At 2,000 events/s a simulated broker of four used 0.18 of a core, where a real
one of seven had used 1.1 to 1.4. I did not invent costs to close that gap. Each case makes all cores slower instead.

### What it reproduces

This is `a6ce092`, from before flow control was rebuilt, with the model added. Ranges are over five seeds. I chose each case's hardware by running that code,
and fixed it before any case had passed on the new.

| Seen on real machines | In the model | Reproduced |
|---|---|---|
| A group that starts far behind handles half of what arrives, and lanes stall for 37 s | It handles 0.7 to 0.8 of it, lanes stall for 8 to 10 s, and up to 23 are lost. It is normal 18 to 23 s after the load falls | Yes. In one seed it read 2.4 KiB for each event of 1 KiB, where two copies are needed, so resending is a small part here |
| Many clients fill 14 cores, p99 is 2 to 8 s, and healthy workers lose lanes | They fill two cores, or 7.7 of eight. On two, p99 is 1.6 to 1.8 s | Partly: no lane is lost |
| With too much offered, the rate falls to 60% of its peak | On cores, to 43 to 83% of a peak of about 500/s, with a block every 2 to 3 s. On links, to 87 to 90%, with 5 blocks a second | Yes on cores. On links the peak itself is only 60 to 65% of what they can carry |
| After an outage requests rise fivefold, recovery takes 6 s to minutes, and lanes are lost | Requests rise to 145 a second from 35, nearly all pings and descriptions. Recovery takes 4.8 to 5.1 s | Partly: no lane is lost. With links of 1 MB/s and faster cores, one seed had not recovered after a minute |

### What I got wrong first

- A connection's reader took its whole backlog in one turn. That starved the loops, and the share of the peak was 19 to 31%. Go would have preempted it, so it now yields after 10 ms.
- With every cost 30 times higher, four cores were full at a sixth of the rate that their bytes allow, so "twice the capacity" meant nothing. That case now makes bytes dear and leaves the rest.
- I took a group to have caught up once it was half a second behind the producers. The live group was itself a second behind, so every version "gained" 0.73. It is now compared with the live group.
- Four seconds of overload held only six blocks, and the share of the peak swung from 82 to 105% between seeds. Over eight it is 92 to 104%.
- I counted a stall from the start of the workers' processes, which gave 2.1 s on the new code, a second of it before any worker had an event. The lab counts a stall only under
  an owner, so it now counts from a lane's first grant. That turned a narrow miss into a pass, and left the old code's figures as they were.

### On the new flow control

This is `aa986ec`. No lane was lost in these runs.

| Case | Seeds | Result | Goals |
|---|---|---|---|
| Twice the cores | 8 | 99 to 112% of a peak of about 630/s, and normal as soon as the backlog drains | Met |
| Outage | 8 | Requests are 0.7 to 0.8 of normal, and all is normal in 3.3 to 3.7 s | Met |
| A group far behind | 8 | It gains 1.5 to 2.2 times as fast as events arrive. The longest stall is about 1.5 s in six seeds, and 2.2 and 3.2 s in two | Missed. The leader did not change, and I did not trace it further |
| Twice the links | 3 | 76 to 82% of a peak of about 730/s | Missed |
| Many clients | 3 | p99 is 1.0 s | Missed |

A share can pass 100% because the peak is measured in steps of two seconds while the delay is still growing, which understates it.

The next two findings are from drafts of that code, with one seed unless stated.

**The links.** Brokers pulled 2.7 MB/s of the 16 that their links can send, and in that seed workers lost 22 lanes. The window never falls below 4 MiB, which is a second of such a link.
So bundles queue for longer than a broker waits before it pulls them, and each pull makes the queue longer.

| Change | Share of the peak | Pulled, MB/s |
|---|---|---|
| None | 75% | 2.7 |
| Wait 1 s for an ordered bundle | 75% | 2.8 |
| Wait 1 s for an unordered one (two seeds) | 106%, 87% | |
| Wait 5 s for either | 106% | 0 |
| An eighth of `minWindow`, `easyWindow` and `startGrant` | 106% | 0 |

I kept none. Longer waits let a hostile relay hold up execution, and smaller floors need measuring on fast links, which I did not do.

**Many clients.** All processes together check 4,900 signatures a second, which takes 1.25 of the two cores. Brokers' checks of bundles and batches are the largest part. p99 is 577 ms on three cores,
326 on four and 115 on six, and the cluster still fills 7.6 of eight. Whether 250 ms can be reached on two, I do not know.

The cases are not among the seeds. One costs as much as 15 to 30 of them, so it could run in only one seed of a hundred.

## One pace of blocks, and an idle broker that sleeps

This builds on [a cluster that is short of processors](#a-cluster-that-is-short-of-processors-must-leave-some-idle).

### The problem

Blocks followed each other at once, until a timer that ran a hundred times a second on every broker found that the machine was full. Members' shares of
requests are for each block, so nothing bounded what a leader could give them. An idle broker used 12% of a core and wrote 120 KB a second.
Its profile had no hot spot: it was 3,500 thread switches a second, for timers, pings, reports and relays' statuses.

All figures are from short single runs on 8 cores of a machine that other work kept busy, unless stated. Counts are reliable, and times are rough.

### A fixed gap

| Gap, at 2,000 events/s from 14 producers | Blocks a second | A broker's cores | p50 / p99 in ms |
|---|---|---|---|
| By lateness, as it was | 64 | 0.76 | 38 / 65 |
| 1 ms | 80 | 0.77 | 35 / 61 |
| 10 ms | 93 | 0.73 | 26 / 58 |
| 15 ms | 63 | 0.75 | 32 / 67 |
| 20 ms | 48 | 0.80 | 30 / 82 |

I expected the cores to fall with the blocks. They did not: the 8 cores were full in every row, and batches and bundles took what blocks gave up.
With those paced too, a broker still used 0.78 of a core at 112 blocks a second, of which I reckon 3 ms a block from the profile. So on this machine the goal of 0.3
needs well under 50 blocks a second, and a p99 of 30 ms needs more. It is missed. The clearing scenario at 20,000/s on 8 cores collapsed at fixed gaps of
1, 10, 20 and 40 ms alike, before deliveries and batches had their new paces.

The least gap is 8 ms, since that is the margin that followers already gave any leader. I first wrote code that excused a leader its pause. With the code
taken out no test failed, so it went, and a hostile leader has no more time than before. At 10 ms, requests that came every 10 ms never made up a delay.

### A longer gap on a full machine

The earlier entry measured that a shared machine wants 25 to 35 ms between blocks, so a fixed gap would have given that up. I tried to do without the lateness of
timers, with a gap of four times the queueing in pings. It lost, on 32 cores of their own with the clearing scenario at 50,000/s, in three alternating runs of 10 s:

| Signal | Blocks a second | p99 in ms |
|---|---|---|
| Lateness (`5add73e`) | 26, 24, 26 | 195, 195, 147 |
| Queueing in pings (`67a453d`) | 44, 37, 52 | 225, 238, 215 |

As that entry had warned, a rule that follows queues needs them, and so keeps the machine full. So lateness stays as the input. It is now taken from the tick that a busy broker
has anyway, and has no timer of its own.

Followers take no proposal within 5 ms of the last. Any two heights share an honest voter, so that binds a hostile leader. In simulation, one that never paused made 600 blocks a
second without the rule, and at most 200 with it.

Reports rode with votes, which is too early when a pause follows. A broker now sends one just in time for the next proposal.

### With stores

A prototype with stores cut its median from 36 to between 24 and 28 ms with 4 ms between blocks, 3 between bundles and 5 between batches. I tried the same gaps on seven brokers without stores, at
5,000 events a second on one busy machine, in two alternating runs of 5 s each.

| Least gap | Blocks a second | Cores of the busiest broker | p50 in ms |
|---|---|---|---|
| 8 ms | 119, 120 | 0.96, 1.02 | 16.8, 14.7 |
| 4 ms | 206, 231 | 1.19, 1.32 | 15.2, 12.8 |

That is a quarter more processor time for 2 ms. The leader sets the gap for everyone, so it is halved only when every member lists stores.

### Late timers on a voter with cores to spare

With 3,000 workers on 4,096 lanes, voters on machines of their own made 51 blocks a second, and events waited 34 ms to be ordered. The shortage rule had set a gap of 25 ms, with a third of the processors idle.
It did not cure what it measured: timers stayed 91 µs late at the median, and 162 at worst. In twelve other runs the median was 17 or less, and single voters reached 170.

| Option (on paper) | Verdict |
|---|---|
| Count lateness only while the processors are full | A shared machine at its best has idle time too, so the gap would swing |
| No rule where all members list stores | Such a cluster on one machine needs it as much as any |
| Cheaper commits | In a profile, their signatures were 26% of a voter, off its loops. Executing one has no hot spot |
| **A threshold of 250 µs in place of 40, where all members list stores** | Chosen. It has not yet run on those machines |

Homes sent a frame to each worker at every second block, so a shorter gap also shortens that wait, and costs the workers' machines more frames.

### Idle

| An idle broker | Core | Thread switches a second | Written to disk a second |
|---|---|---|---|
| As it was | 12.2% | 3,470 | 120 KB |
| Agreement sleeps; a block every 400 ms; an empty block is synced with the next one's votes | 7.4% | 1,980 | 48 KB |
| And repair looks twice a second, and an idle relay gets one status a second | 3.4% | 890 | 41 KB |

The goals of 2% and 10 KB are missed. A block costs two syncs and about 20 KB, so 10 KB needs one every two seconds. But stopwatches stop one second past the last block, and
brokers take a gap of a second for an outage, so that would change the design of time. I left the tending of the data folder at ten times a second, because it frees space a little at a time
and measures rates by counting its turns.

I first let every decision wait for the next block's sync. The tests of `salvage` then lost the last events of a stopped cluster, so only empty blocks wait.

The pause also showed a waste in the vote log. A block of 510 KiB filled its file, and the votes that followed took another, so the reserve for votes held only eight such
blocks. A file now has room for the votes after its first frame.

## Brokers grant relays, and relays grant producers

### The problem

Offered more than it could carry, a cluster delivered far less than its peak. The stages' times showed three causes.

- The brokers' window never closed when all members were busy, because it always left room for 2.75 times what the modest members had in flight. Each relay could have 32 MiB
  under way. In one run a bundle waited 2.4 s for its sync alone, and a broker had 1 GB in memory.
- A relay spaced batches by the trips that it had seen, and so only after they were over. With brokers on slow simulated cores, and offered 10 MiB/s or more, nothing at all
  was acknowledged from the third second to the seventh.
- On one machine the lab's 510 clients share one process, which starves first. Its loops were busy all the time while a bundle took 0.1 s. No grant of a broker can see that.

### What was built

One measure, the time from a bundle's arrival to its execution, sizes the window. The earlier rule against floods stays, with its 30 ms, and a ceiling of 150 ms now holds
for everyone. A single rule with 150 ms would have let floods delay honest members five times as much, so I did not try it.

Each rule was switched off in turn. The first five rows are from a model of a cluster in `protocol/credit/model_test.go`, and the rest from the simulated host.

| Rule | With it | Without it |
|---|---|---|
| The least delay is not forgotten during a backlog | 0.2 s of waiting after a minute of overload | 1.2 s |
| It is forgotten ten times as fast while the narrowest window is full | 420 MiB/s after the machines slow from 20 to 500 ms | 14 MiB/s |
| It is the (f+1)-th highest of the members' | 420 MiB/s while two hasten their bundles | 28 MiB/s |
| A member that is alone is no flood | 400 MiB/s | 134 MiB/s |
| A stream's own rate bounds its grant | 0.8 s of waiting on a full link | 1.1 s |
| The relay keeps to its grant | Under 1.5 MiB sent without a quorum | 16 MiB in a second |
| It queues no more for a broker than that grants | Under 3 MiB for a frozen broker | 12 MiB in half a second |
| Guests get half of the grant | Under 600 KiB | 1,025 KiB, which is all |
| Producers keep to their grant | At most 64 of 160 batches have left them | 119 |

I removed the guests' window that grew and shrank, the relay's own test for congestion, the gap for each outstanding bundle, bundles that grew with the backlog, and the
bound of 3 ms of pace for each producer.

### A delay that the window could not tell from a queue

The first model had machines slow from 20 to 500 ms, and two open-loop cases were dropped for it, since a window that closes on everyone must fail them. An outside check of that
change tried other delays. From 200 to 325 ms the window stayed half shut for good, and carried as little as 126 of 420 MiB/s. The least delay was forgotten only while the broker
was idle or the window at its narrowest, and between those the delay was just what the window allows a queue.

Letting the least delay age during a backlog would bring back the growing wait in the table's first row. So a broker now tests the delay, as BBR does: after 10 s it halves the window for three trips. Every delay
from 50 to 600 ms, in steps of 25, then carried all that was offered within 25 s. A minute at twice the capacity still waits 0.21 s. This was measured only in the model.

My first probe was wrong in turn. An idle relay's last delay is seconds old, so halving seemed not to shorten it, and with three idle members the wait grew from 0.21 to 3.4 s in five minutes
of overload. Delays over a trip old no longer count, so the probe needs f+1 members that send. Stalls of 200 ms in every second still fool it: the wait is then 0.9 to 1.1 s, and 0.6 s with no probe.

### Results

With brokers on slow simulated cores (`-run Twice -offered N` in `internal/client/producer`), 14, 20, 28 and 42 MiB/s offered gave 11.9, 12.2, 12.3 and 12.8 acknowledged. With slow
links instead, the old code did as well as the new, at 19.0 against 19.6 of 20 MiB/s.

The clearing scenario ran for 12 s on one quiet 32-core machine, three cases side by side on cores of their own. Each cell has three runs, in thousands of events a second delivered.
These runs were made before blocks had [one pace](../../docs/protocol.md#agreement), and with an earlier pace of batches.

| Offered | Before | After | Mean trip of a bundle, before and after |
|---|---|---|---|
| 20,000/s on 8 cores | 9, 11, 10 | 10, 7, 14 | 0.3 to 3.1 s; 0.23 to 0.27 s |
| 60,000/s on 12 cores | 13, 21, 28 | 45, 50, 39 | 0.3 to 3.1 s; 0.21 to 0.24 s |
| 130,000/s on 12 cores | 14, 3, 20 | 15, 29, 44 | 0.5 to 2.9 s; 0.22 to 0.38 s |

Healthy workers lost lanes in most runs of both, and more often after: up to 376 against up to 149. The clients' process was seconds behind in all of them.

With the paces of blocks and deliveries too (`0be6248`), against the commit before any of them (`fc02f7c`), in alternating runs on a machine of their own:

| The clearing scenario | Before | After |
|---|---|---|
| 100,000/s on 32 cores: p99 in ms | 284, 131, 145 | 152, 142, 132 |
| The same on a shared machine | 108, 125, 109 | 119, 156, 136 |
| 20,000/s on 8 cores: p99 | Never, never, 10 s | 3.0, 0.9 and 2.5 s |
| Lanes lost there by healthy workers | 383, 252, 327 | 5, 0, 0 |

So the collapse is gone, the goal of 250 ms is far off, and a machine with room gains nothing and may lose a fifth.

### What is still open

A broker cannot see what queues on its link. With 14 relays on a link of 20 MiB/s, the 1 MiB that each may always send kept trips at a second. Producers then took their relays
for slow ones, and moved to the next 30 times, though with nothing resent. A relay could report what it has sent, but a liar could then claim a share that it does not use.

`scenarios/width/overload-and-back.toml` misses its goal, on a machine whose disk slows after some gigabytes. In two runs the rate rose to about 260,000/s and fell to under a third of that. In one the backlog
was gone 11 s after the burst, against 13 s in one run of `fc02f7c`. In the other the rate stayed at 60,000 to 97,000/s to the end, 27 s after the burst. Producers left a relay as slow 490 times and for a failed connection
225 times, and guests' windows were full. So moving and sending again may still feed an overload. No lane was lost in any of the three.

In one run of `scenarios/faults/crowd-without-quorum.toml`, latency was as before 4 s after the quorum returned, but healthy workers lost 5 lanes.

## A producer that waits must cost the cluster nothing

### The problem

A producer whose relay was silent sent an ordered ping, to learn whether the cluster or the relay was at fault
([another section](#how-a-producer-tells-a-bad-relay-from-a-stalled-cluster)). The client sends a request again every second, and signs a new one at its deadline.
Producers away from their own standalone relay also ordered a description of the cluster every 5 s. All of that shares a queue with commits.

On the simulated host, 5,000 producers with 30 ms round trips waited 15 s for a quorum
(`go test ./internal/client/producer -run WaitForAQuorum -v -crowd 5000`):

| | Signed requests sent to brokers | Unsigned queries | Moves | Normal after |
|---|---|---|---|---|
| Ordered pings | 525,000 | 0 | 0 | 0.4 s |
| One query that waits | 0 | 35,000, one to each broker | 0 | 0.5 s |

Computing took no time in that run, so it shows the load and not the slow recovery that the load caused on real machines.

### Options

1. **Poll the brokers' heights.** Every producer polls for as long as the stall lasts, and an idle cluster makes too few blocks to answer in time. Rejected on paper.
2. **Wait for the next block.** One call, but a frozen relay that carried all the traffic leaves the cluster idle. Rejected on paper.
3. **Wait until the relay's bundles are executed.** A relay that gives each broker another bundle under one number is never executed, and would hold its guests. Rejected on paper.
4. **Answer at once if none of the relay's bundles wait, and otherwise at the next block.** Chosen. When brokers always answered at once, 70 producers moved 280 times in the stall.

The answer also lists the relays and gives the brokers' delay, which replaces the ordered description and its timing. A producer waits for 2f+1 answers, so that
liars and one restarted broker cannot move it. Silent liars and one broken link would then hold it for ever, so f+1 are enough after a second.

### What I got wrong

- The ordered ping had been slow whenever anything was, which hid a weakness. In a starved client the brokers' small answers overtake the relay's results. At 40,000
  events/s on 12 busy cores, producers left healthy relays 172 times, against 45 with pings. A producer now allows its own member's relay three times its worst recent
  result, and the next such run had no move for silence. The machine's other load varied between those runs.
- The relay's last chance was twice the time that the query took, up to 5 s. After an outage that was always 5 s, and the simulator's worst recovery in 200 seeds went
  from 2.5 to 7 s. With a bound of 1 s it is 2.9 s.

### What stayed

Spacing batches by half of how overdue they are had no test. Without it, 70 producers signed 10,486 batches in the stall. With it, each signs about ten.

A hostile relay can still ask its guests for 250 ms between small batches. A guest's patience now grows by at most an eighth and 25 ms with each result, its last
chance is at most 1 s, and the review every 5 s finds a relay that answers ever more slowly.
