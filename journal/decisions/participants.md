# Participants

## The problem

A clearing network has hundreds of banks that run no broker. Every quota here was one member's, sized for at most 31 members of which at most f are hostile. A thousand members would each have had 128 requests of every block, 16 MiB/s of calls, 24,576 connections, 4,096 revocations and 2,500 batches a second at a relay. Any number of participants may be hostile, so each quota needed both a part for one and a bound for all.

## Where they are kept

| Option | For 1,000 | Verdict |
|---|---|---|
| Entries like a voter's, with the CA's certificate | About 480 KB, by estimate | A proposal may have 512 KiB |
| A table of their own in control state, as first planned | Nothing in the configuration | Not built. Stores, relays, clients, cluster files, proofs and recoveries all learn of members from the configuration, and each would have needed a second, proven way |
| Entries with only the CA's key, and no allowance unless it differs | About 100 KB | Chosen |

The price is that each description and proposal carries those 100 KB, and that ids stop at 2,048. A table is the way past that.

- With no certificate to show, a participant is found by its issuer's name. Its profiles state the fingerprint, since the cluster file cannot show that its CA signed it.
- An admission is a link of the signed chain, so exports, `verify` and recoveries needed nothing new. But a link holds the whole configuration, and a thousand admitted singly would have made a file of 50 MB. Any later link can be followed without it, so the chain drops it.
- A participant must not be able to grow the configuration or use up its versions. So it may revoke 16 numbers, and publishes no topic keys. At a voter's rate, 1,000 of them could take 16,000 versions at once, and no proposal to expel them could name the next.

## Requests

My first design was a bucket for each, with the sum inside the cluster's budget. That would starve nobody only if the sum fitted the slowest rate of blocks, which gives each of 1,000 about two requests a second. So allowances are overbooked, and the bucket's own instant serves as a turn, as in virtual-clock queueing. It is replicated, so a follower excuses a full block only if nobody in it had a later turn. In the test, a leader that keeps serving the same four friends is excused once. One that rotates 39 is excused until each has had a turn.

The first version had one part of the block, and one turn for each participant. It failed in the lab. A description weighs 100 KB, so five fit in a block, and a producer that had had its description then waited behind all the others' to open its session. Of 1,000 that started at once, some waited 10.7 s, and on an overloaded machine none had sent anything after 29 s. Commits would have waited likewise at each change of the configuration. Heavy requests now have a part and a turn of their own.

## Servers and relays

A server's meters charge a participant its cost times its *dilution*, so that all together count as four members. They also have one member's rate in common at no extra charge. Memory is only partly pooled: a participant can pin one largest frame on each channel, and one connection's queue. Handshakes are still limited by host, and not by member.

Participants name no home member, as they did in my first design. They spread over all relays by id, which needs no vote when a voter leaves. A relay scales their allowances of batches by what they use, between the scale at which all fit and four times that.

Two first guesses were wrong. A fixed two fifths of the stream's grant throttled a relay with no other users, since brokers grant little more than is in use. Dividing the host's batches evenly among its streams gave half to an idle embedded relay. With both, batches waited 201 ms at the relay against 20 ms for voters' producers (25,000 events/s, one run each on a crowded machine). They were mended together, so neither has a figure of its own.

## Groups

My first default was that f of a group's members may stall. Twelve slow participants beside two honest voters then passed for shared trouble: after five minutes the worst lag was 225 s, and no lane had been taken. Counting every participant with a worker gives 5.8 s, so that is the default. Its cost is that an outage which honest participants share is not excused while any member keeps up, and `may_stall` is for groups that would rather trust them.

## Found on the way

A client with an older cluster file gave an empty name for a member that was admitted since, in a group's description. Events and proofs had the same gap. It now learns the configuration first, and `verify` asks for a newer file. Links between brokers allowed too few fields for a change of voters beside 1,000 participants.

## Checked on real processes

A model that did not write the code used six participants on four brokers with stores. Events, proofs and the gateway's headers named them, also after they had left. A private topic opened only for its reader. Counts were refused at their limits, and a removal ended a running producer, worker and reader at once, with every acknowledged event in the log and no later one delivered. Three flooded with 18 producers and endless descriptions, on a crowded machine. A fourth's `produce` then took 203 to 273 ms from start to exit, and a voter's 114 to 264, against 47 to 129 before.

It found these, and mended the code or the manual:

- A participant can revoke 8 certificates, since each takes two numbers. The manual said 16.
- `recover plan` told a participant to start brokers that were running, and `member allow` took a member that had left.
- One with 128 KiB/s sent 19 MB in 10 s. Each relay allows a burst, and a producer that waits moves on to the next relay.
- Killed producers keep their places for 10 minutes, which matters with only 8.

A candidate's time left goes by blocks, and not by bytes. With 1.2 GB of history whose oldest blocks were small, `status` said 36 s when 6 were left. Once it counted more blocks than the log had.

## What they cost

The aim was a p99 at most a quarter above that of the same producers at seven members, in `scenarios/participants.toml` against `--set load.participants=false`.

On the simulated host, with 250 producers, a quarter of the budget and a relay for each voter, acknowledgements took these milliseconds. It charges nothing for processors.

| Events/s of each producer | Participants, p50/p99 | Voters' producers |
|---|---|---|
| 15 | 13/38 | 13/39 |
| 40 | 23/52 | 25/52 |
| 100 | 31/52 | 32/52 |

On real processes, 1,000 participants at 5,000 events/s had a p50 of 20 ms and a p99 of 52 ms, in one run with no control. Three alternating pairs at 15,000/s ran while other work held the machine's load average between 167 and 370, so they do not settle the aim. The participants' p99 was never, 2.6 s and 9.2 s, and the control's 2.6 s, 1.8 s and 7.1 s. No promise was broken, but the lab failed all three of the former and one of the latter for other problems, with the drain cut to 4 s. Starved like that, participants' batches waited 46 to 135 ms at the relay against 18 to 29, and relays used over half as much processor time again. The likely cause was their burst of two batches, which is slow to pass what a stall has bunched. It now also has a quarter of a second of their sure rate. In one pair on the same starved machine, that cut the wait at the relay from 42 to 25 ms. Some producers were still opening 9 s into both runs.

Three pairs on a quiet machine then **missed the aim**. The participants' p99 was 1.28, 1.52 and 1.89 times the control's, for the same processor time. [Later pairs](earlier-figures.md#sites-and-slow-machines) met it.

### The cause

The stages showed nearly all of the difference in the wait for a block and at the relay. At 20 busy cores, brokers' timers are about as late as the rule for a shortage of processors allows. Participants' runs were past it, with blocks 32 to 40 ms apart, and a control that stayed short of it had 15 to 25. Two things had made participants dearer, and were mended together:

- A relay with only guests could send a bundle every 3 ms, where as many of its own producers got one every 8.
- It looked over every participant that had anything waiting, for each batch. Its loop was twice as busy as the control's.

| Three pairs of 9 s, with no worker killed: p50 / p99 in ms, and blocks a second | | | |
|---|---|---|---|
| Voters' producers | 67 / 129, 28 | 45 / 80, 85 | 46 / 83, 78 |
| Participants | 77 / 148, 25 | 52 / 91, 58 | 47 / 81, 80 |

That is 1.15, 1.14 and 0.98 times the control's p99, so the aim was met in each pair. But both kinds of run can still fall on either side of that rule, as the first pair did, and a pair that fell on different sides would miss it. A block's execution also still takes 1.5 to 1.9 times as long with participants.
