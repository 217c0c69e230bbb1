# Feeding consumers from a store

## The problem

With 300 workers, one machine of each member took every byte, fed every worker and voted, and the cluster delivered 163,000 of 400,000
events/s. Once bundles lie at several stores, no machine has a whole lane, yet a source must send a lane's events in order under a signed
head. The feed had also assumed that every block brings the bytes of every lane, and that reading the disk may block.

The choices below come from counting frames and bytes, and are checked in the simulator. Only the costs in the table were timed.

## The same feed, given blocks with holes

A home runs the broker's feed unchanged in its rules. A block now lists the lanes that grew without their bytes, and those are read as old
events. That one path serves readers, new subscriptions, late bytes, damaged bytes and blocks too large to gather, so none of them has code of its own.

`go test ./internal/broker/store/home -run - -bench Block` at `b4d6bac`, on one core of a busy EPYC machine, two runs. The block is 4 ms of 400,000 events/s in 512 lanes, and the
home gathers 37 lanes.

| Step | Where | Time | Bytes |
|---|---|---|---|
| Encode the changed heads | The voter, once | 27 to 33 µs | 17,200 to each home |
| Encode the rows | The voter, for each home | 42 to 56 µs | 6,500 |
| Decode, and rebuild the tree | The home, off its loop | 195 to 260 µs | |
| Hash and check the events | The home, off its loop | 90 to 100 µs | |

**Every home gets every changed head.** That is 26 MB/s from a voter with six homes, beside 10 of rows. Sending only the lanes' ends and the 180 or so nodes that the wanted
lanes' paths need would take about 7 KB in place of 17. But the home's tree would be partly stale, each lane would need a mark of whether its path holds, and a
home that wants most of many quiet lanes would be sent more. It is not built. It is the first thing to try if a voter's link shows in the tail.

**Each row has its running hash,** though for a new block the lane's head would check them all. That would halve the rows, but an old read needs the good part
before a mismatch, and so there would be two encodings and two checks.

**Blocks are published in order.** I first planned to let lanes pass a slow block. At this load a lane gets an event from each store every 8 ms, so a slow store
holds up every busy lane anyway, and parts that are not at the latest head each cost a signature. Quiet lanes wait 100 ms at most.

## After the first real runs

On 78 machines at 400,000 events/s, gathering took 3.5 ms, with a p99 of 16 to 32, and a voter sent 45 MB/s, mostly to homes. Their links also fall to about 5 MB/s for 200 ms now and then,
and each home's was just over that. So all three choices above were reversed.

**Stores push events before they are ordered.**

| Option, with six stores | Hops after execution | Frames that a store sends its siblings each second |
|---|---|---|
| The home asks, as at first | 3 | 2,500 |
| The voter tells each store what to push (on paper) | 2 | 1,250, and the voter sends each store every home's rows |
| Each bundle is pushed as it comes (on paper) | 1 | 3,900 |
| **Bundles are pushed together, every 4 ms** | 1 | 1,250 |

A bundle takes about 12 ms from being admitted to being executed, which hides the 4 ms and most hiccups. Only the lanes that the voter routes to a home are pushed there, and only from admitted bundles,
so nobody gains free bytes. On one loaded machine, with three stores a member at 10,000 events/s, gathering fell from 3.0 to 0.5 ms, in one run each.

I wanted to drop the live read, and read whatever was not pushed as old events. But a new subscription misses the pushes of its first 12 ms, and a hiccup would send every lane to the voter, eight at a time.
So the read stays for what is lacking. A store leaves out of its answer what it has already pushed, since a link that fell behind would otherwise carry everything twice.

**Lanes pass a slow store.** Half of the busy lanes have no event from a given store in one block, and quiet ones seldom do. A block now goes to the feed at once, and names the lanes that are still coming. That also removed the
queue of blocks, and four hops between goroutines. The wait stayed at 100 ms, [for a time](#after-an-outage-on-full-links): it now holds up nobody else, and ending it sooner would only ask the same slow store again, along with every disk.

**A home gets only the paths that it needs, and two hashes for each run.**

| For the block in the table above | At first | Paths of open lanes | And rows without hashes or times |
|---|---|---|---|
| Bytes to a home | 23,700 | 16,300 | 13,000 |
| The voter's time for each home | 55 µs | 34 µs | |
| The home's decoding | 235 µs | 68 µs | |

Having each home sign its own heads would have needed no paths at all. But a consumer takes a head that is signed on demand for a backlog, and then waits up to 2 s for a copy in place of 20 ms. For the same reason the
voter sends a newly opened lane's path at once, and not with the next block. Only nodes that changed are sent, so a reader of thousands of quiet lanes costs little.

One check serves new and old rows after all: it keeps the events up to the last running hash that matches.

## Old events

The first version asked the voter and all stores once for each lane. A reader at the ends of many lanes then cost 12 frames for each lane and block, with six stores,
and no share of bytes bounded that. Batches of eight would fall apart, since a read that ends alone frees one place and starts one read. So a home has one call to
the voter under way, and all that comes meanwhile shares the next, and then one call to the stores. That needs no timer, and bounds the voter's frames by the round trip.

A new subscription always starts with such a read, and handoffs and spares set the tail. So owners within 1,024 events of the end have their own places and their own
connection, and wait for no reader's disk.

There is no message for a mismatch. A read is tried twice anyway, since a chapter may be filed between locating and fetching. The second try says that it
is one, and the voter then has the row and the bundle checked. So checks are bounded as reads are.

### A read that sometimes took 11 to 49 s

The audit ends by reading its whole topic from just f+1 members, which usually takes a second. A few runs with a recovery took far longer, so I suspected gaps, rationing or a retry's wait. I logged each source's progress in 12 runs,
and two reads took 8.7 and 20.9 s. No source denied an event, was rationed or waited for credit. Members with stores sent about 100 events of a lane at a time, every half second or more, and in the worse one the cluster made 2 blocks a second.

Those runs had a low priority on a machine with eight times more work than cores. At the usual priority eight reads took 1.6 to 4.3 s, with no wait for the disk, and each server waited for a core 2 to 9 times as long as it ran.
The audit's chapters are 1 MiB, and a read stopped at a chapter's end. So the whole was a chain of over a hundred round trips through a voter and its stores, each of which waits for a core several times. I found no part that a recovery plays.

A read now goes on into as many as eight chapters, until it has half the bytes that were asked for. That also serves quiet lanes under the usual settings. Alternating on one cluster, the read took 1.6, 1.3, 1.0 and 0.9 s before, and 1.0, 0.6, 0.7 and 0.6 s after.
A starved machine will still make it slow.

## Thousands of lanes

I ran whole members on the simulated host, with six stores each, 400,000 events/s and 3,000 workers on 4,096 lanes, and counted each channel's bytes. Each figure is from one run.
I expected commits, heartbeats or the list of workers to be the cost. They are small: a voter took 2,300 commits, with 9,200 signature checks, and 4,600 heartbeats a second, and the list is touched only when it changes.
The cost was paths. A home's 300 or so open lanes lie scattered in a tree of which half the leaves change in each block, so it needed about a thousand nodes a block.

| Option | A voter sends its homes, at 4,096 lanes | At 512 |
|---|---|---|
| Paths of the open lanes | 52 MB/s, or 8.9 on each link | 13 MB/s |
| The changed leaves in their place (on paper) | Over 60 | |
| The home signs every frame (on paper) | 13, and 14,000 signatures a second on the feed's loop | |
| **The home signs one tree of its own heads for each block** | 13, or 2.3 on each link | 6 |

The last row also leaves out a run's first hash, which the home has from the run before. I had turned that option down because a consumer took a head signed on demand for a backlog. But a source could always sign
any root, so the domain proved nothing, and a flag now says the same. That removed the messages about open lanes, and the home's partial tree.

With 5,000 producers and 125,000 batches a second, nothing grew faster than the batches. A store checked 18,500 signatures a second and a relay 8,800, and execution took about 0.45 of a busy core.
The simulated p99 was 42 ms with the workers and 62 with the producers, but there only links and round trips took time.

## A group far behind

A group started 2 million events behind, at 400,000 events/s, on four members of six stores with links of 200 MB/s each way. My first try had two stores a member and caught up in 2 s, which told me nothing: the waste grows with the stores.
I had suspected the eight lanes of a call, and the shares of old events. Neither bound. The stores' links did, for two reasons.

- New events were pushed to the home, dropped after 2 s, and fetched again when their owner got that far. They now stay until it has them, within `cache_bytes`. Not pushing them would have saved the same bytes, but an owner earns from what is gathered for it.
- A lane's events are all in different bundles, so naming one takes over 100 bytes, and it was named to five siblings. A stream seldom moves, so a large read now asks the store that last had it, and all stores only for the rest.

| | Events gained a second | Acknowledgements' p99 meanwhile |
|---|---|---|
| Before | 25,000, over 7 s | 80 to 520 ms |
| After | 330,000 | 45 to 55 ms |
| After, with 24 reads at once in place of 8 | 300,000 | 45 to 150 ms |
| After, with seven members | 380,000 | 45 to 55 ms |

With seven members the group was under a second behind after 4.5 s, and the last lanes, at the busiest homes, took about 6. Workers still changed sources about four times each meanwhile, which costs bytes and is not mended.

The simulated disks read at once. On real processes a store spent about 3 µs on reading an old event, and a voter under 1 µs on its row.

### On real machines

There, a group 2.3 million events behind took 15 s. I suspected the disks, and then the 5,400 spare sources. But stores waited on their disks less than before the group began, and the lanes told another story:

| Lanes, by their traffic | Events in each | p99 in s |
|---|---|---|
| The busiest 4 | 85,000 | 12.9 |
| The next 12 | 51,000 | 11.1 |
| The next 32 | 30,000 | 8.9 |
| The quietest 256 | 9,700 | 6.1 |

Lanes take turns to be read, one read of 256 KiB at a time. So all advanced by the same bytes, while the busiest grew by 4 MB a second. The last 5 s went on under 50 lanes.

I tried the two rules about sources on one machine, with reads slowed until they bound, 145,000 events behind, in one run each.

| Option | Result |
|---|---|
| A source of old events counts as late after 2 s, not 500 ms | 8.2 s against 8.4, and a dawdling liar could hide. Dropped |
| No standing spare during a backlog | 8.5 s against 7.5, with no fewer events read. Dropped |
| Reads of 1 MiB for all (on paper) | The shares stay even, and more reading at once had already delayed acknowledgements |
| **An owner's read is for what its lane grows in 250 ms, up to 1 MiB, if that is more** | In the feed's test, with reads of 100 ms, a lane of 4 MB/s gains, where it fell further behind |

That should remove the tail, but 5 s stays out of reach on those stores. While most lanes were behind, the group took 520,000 to 640,000 events a second, and it needs 860,000.
Stores were then 65 to 85% busy, more than half of it in the kernel, against 35 to 50% with no consumer. Reading and checking an old event is about 5 µs of that, and I take most of the rest to be the network,
with about four copies of each event going to workers. So it seemed to take more stores, or `copies = digest`.

### The fourth copy was the bottleneck

The hosts' counters of that run give the rest. Workers took in 39.7 GB for 9.5 GB of events, which is 4.2 copies where 3 are needed. They got a flat 2,400 to 2,600 MB/s for 14 s, while the stores were 70 to 75% busy,
two thirds of it in the kernel. So bytes bound the pace, and at three copies the same bytes would have caught up in about 6 s. My trial of dropping the standing spare had shown nothing because reads' delay bound there, and bytes did not.

I modelled it with 21 workers, 5.65 s behind, and brokers of uneven speed that can together send 5.9 times the load. The least possible is 5.9 s. Each cell has three seeds, in seconds until no lane is a second behind.

| Option | No liar | Two withhold, and the rest are quicker | Sources on average |
|---|---|---|---|
| Before | 17.2, 10.0, 12.9 | 9.7, 8.7, 10.6 | 3.8 |
| No standing spare from the second survey that finds a backlog, until 5 s after the last | 11.0, 8.9, 10.6 | 9.4, 12.4, 11.8 | 3.4 |
| And brokers state the pace that their reads really have, as a consumer's share | 9.8, 9.7, 11.3 | 8.6, 8.6, 9.2 | 3.3 |
| **In place of that, a slow source's successor has a trial first** | 8.6, 9.5, 8.6 | 7.3, 8.2, 8.3 | 3.4 |
| And what a source owes of a backlog counts against it as it goes | 10.7, 11.3, 11.9 | 6.8, 9.1, 8.0 | 3.4 |

Without the trial, a worker swapped a slow honest source for an untried liar and then waited 2 s. Stating the true pace saved a quarter of the swaps and no time, since swaps also move load to the quicker brokers. Giving a worker's other lanes the
backlog's patience was no better either. In the chosen row the group as a whole is a second behind after about 7 s, and its busiest lanes take the rest.

So 5 s is still out of reach at that capacity, and the real run has not been repeated. More stores, or digests, should reach it.

## After an outage, on full links

On real machines, deliveries stayed 6 to 14 s late after every server lost power. The simulator showed the same once it had seven members with two stores each, two liars, and links that carry twice the load.
Producers send their backlog, and that fills the links into the stores. After a power loss of 5 s the group then got less than came, for as long as I watched. With twice those links it was normal after 9 s.

I expected the liars or the spare sources to be the cause. It was no better without liars. Counting each channel's bytes showed that the stores sent each other twice what their consumers got:

- A home gave up on new events after 100 ms, though they were queued on the link. It then read them as old ones.
- That read ran on past the hole, through events that were in memory already.
- Pushed events expired after 400 ms, and in a backlog a bundle waits longer for its block.

So lateness doubled the traffic that caused it. These are runs of one seed, at 700 events/s of 16 KB on links of 16.5 MB/s. A real load has far smaller events, and more of them.

| Rule | Events handled a second, in the first 14 s | Normal after |
|---|---|---|
| Before | 530 | Not gaining after 23 s, and 10 lanes lost by 15 s |
| Take what is in memory | 520 | |
| Also wait while the sibling is still sending | 680 | Over 28 s |
| **Also keep pushed events until their block, or 2 s** | 770 | 27 s |
| The same, but a sibling may be silent for 1 s | 820 | 22 s |
| No limit on silence, no spares and no liars | 1,000 | |

The limit on silence stayed at 100 ms, so that a frozen store is passed over as soon as before. Only a link as slow as these takes that long over one frame.

The goal of 10 s was still missed at this load, and the benchmark, on links 1% slower, lost 7 lanes. Two wastes were left. Each source serves a worker's lanes in its own order, so some lane always
seems held up, and workers keep five sources where three would do. Judging sources by the patience of a backlog, or never dismissing one that is ahead, changed little. And stores pull bundles that their relays are still
sending, which takes up to a quarter of their links. The producers' backlog alone then needs 12 s.

### What the rest goes on

The first acknowledgement comes after 1.2 s, when 4,340 events are waiting. The busier store of a member takes in 0.7 of each event's bytes, so its link can carry 1,460 a second while 700 more come.
The best possible is therefore about 7 s, or 8.5 s with five sources. After unrelated changes, two seeds of three were not normal in 45 s, and lost 19 and 40 lanes. The third took 22 s.

I had been wrong that dismissals hardly matter. They were the largest waste, and [that rule has changed](choosing-sources.md#a-source-that-is-only-ahead). The three seeds now take 18, 22 and 17 s, and lose no lane. These are runs of the first:

| Rule | Normal after, s | Lanes lost |
|---|---|---|
| Before | Over 45 | 19 |
| **A source that is only ahead stays** | 18.2 | 0 |
| The same, and all lanes have a backlog's patience while any is behind | 17.3 | 0 |
| The same as the second, and a home never gives up on a silent sibling | 17.6 | 0 |
| The same as the second, but with three honest sources and no spare | 16.2 | 42 |
| Stores wait up to 3 s for any connected relay before they pull, and nothing else changes | 18.5 | 0 |
| That wait, and no dismissals at all | 14.8 | 0 |
| Both, and a home never gives up on a silent sibling | 13.1 | 0 |

So five sources are not the waste that I took them for. Some members fall seconds behind, and without spares their workers lose lanes. The third and fourth rows gain too little to tell from chance.

Pulls cost about 3 s, and are not mended. The wait for a relay is short because a lying one could otherwise hold two members back. It is longer only while more than f members' relays are about equally late,
and at most pulls only one or two were. Dropping the condition that most stores be late too did not help: 2,100 events were left after 16 s, against 760. A store needs some other way to know that its own link is full.

I could not make the case smaller. With events and links a quarter of the size, the group gets almost nothing, and is 16,600 events behind after 22 s under either rule for dismissals.
Frames and windows have fixed sizes, so there a bundle takes longer to arrive than a relay may be silent, and about half as much is pulled as relays bring. With the wait of 3 s the group was 5,200 behind and gaining, and with both waits 3,700.

## No free bytes at a second home

Gathering only at the worker's latest home was not enough. The older home still took the worker for an owner, and read its new events as old ones free of charge.
Now a subscription earns only from growth that the voter says is owed there. Another group's owner at that home would still have earned for it, so the block also names the
workers that a later home has. Closing their older connections would be simpler, but a late want from a slow home would then close the live one.

## Giving way

Paid traffic gives way while the voter sees new events delayed. The voter cannot see readers crowd the links between its stores, so a home also counts itself delayed
while most blocks take over 10 ms to gather. That figure is a guess from the 2 ms that gathering and delivery took on real machines, and suits stores on one site.

## Losing a home

`fetch` needed no change: a lost home looks like a lost broker. In the simulator, with four members of three stores and an event in each lane every 20 ms:

| Fault, for 2.5 or 3 s | Longest time between a lane's events | Lanes lost |
|---|---|---|
| Each store killed in turn | 25 ms | 0 |
| Each store frozen in turn | 46 ms | 0 |
| One store of every member killed at once | 1.0 s | 0 |
| One store of every member frozen at once | 3.1 s, until they thawed | 0 |

A home that is not serving closes each connection at once, where a recovering broker keeps it. Silence would cost the consumer 1.5 s before it tried a sibling.
