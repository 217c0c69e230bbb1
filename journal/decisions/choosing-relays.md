# A member's relays compare their times

## The problem

At [full size](full-size.md), one member's events had a p99 of 128 to 169 ms, where most others had 54 to 101. One of its three relays was on a crowded host. Its bundles took 67 ms on average, and its siblings' 31 and 38. A relay [shed producers](slow-servers.md#a-relay-that-is-only-behind) only after a whole second of being 50 ms behind, and in that run it shed two.

No fixed threshold can do much better. A relay does not know how much of a bundle's time is the cluster's, to within the 20 ms that matter.

## Options

| Option | Verdict |
|---|---|
| Each producer tries another relay now and then, and keeps the quicker | It compares different seconds, so the cluster's own tail decides. Trials of the bad relay stay in the p99. Not built |
| Producers scout a sibling whenever their relay's tail is long | A slow cluster would have all of them shake hands every second. Not built |
| The relay times the acknowledgements of its sockets | The kernel delays those by up to 40 ms, and they miss a stream's slow stores. Not built |
| **Relays tell their siblings their worst time four times a second, and the slower hands producers on** | Chosen. Both see the same blocks, so the cluster's part cancels. One process decides how many go |

A relay compares its own worst trip and stall with each report, over the same period. It must be slower by 6 ms and an eighth, three times, before producers go, [a step at a time](#after-an-outage). Each of these rules has a case behind it:

- The margin grows to what the sibling has lately been slower by, so relays that stall in turn move nobody.
- It includes the round trip between the two, which is the most that the move can cost a producer at another site.
- A sibling gets at most twice an even share, and none while it is behind.
- A relay that was slow rests for 15 s, and twice as long each time. It then gets producers back, one at first, unless its timers still stall. A restarted relay now gets its share in the same way.

Only a member's own relays are heard, and a producer follows such advice only from one of them to another. So a liar can draw no other member's events. A producer that moves sends again what is in flight, in order, as after a failure.

## What it gained

On the simulated host, twelve producers use three relays, and one relay is frozen for part of each period. These are the producers that had left it, of four, and the p99 of acknowledgements from two seconds on, in ms, on three seeds. With no fault it is 75.

| Frozen, of | Left before | Left now | p99 before | p99 now |
|---|---|---|---|---|
| 20, 100 | 0, 0, 0 | 4 | 80, 80, 80 | 75 |
| 20, 300 | 0, 0, 0 | 4 | 75, 80, 75 | 75 |
| 40, 100 | 4, 4, 4 | 4 | 80, 85, 85 | 75 |
| 40, 300 | 2, 0, 4 | 4 | 85, 85, 85 | 75 |

A relay whose link carries 94% of its load ends as before, with producers 290 to 350 ms behind after six seconds, against 290 to 370.

A member's only relay is still left when it says that it is slow. Its producers now go within a quarter of a second, and not a whole one, and do not wait for small batches in flight. With a relay frozen for 75 ms in each 100, the last of six had left after 0.7, 0.8 and 0.8 s, where it took 1.5, 1.1 and 1.2.

On real processes, with only that fault, the first two seconds had a p99 of 114 and 41 ms, against 132 and 111. So the 500 to 900 ms of `slow-machines.toml` come from its other faults. With one of three relays frozen for 20 ms in each 100, its member's p99 from two seconds on was 44.8 ms and the others' 42 to 46. Before, it was 62 against 60. Each is one pair in which the old build had more time stolen, so they show little.

At full size on crowded hosts, the first build left the seven members with p99s of 88 to 115, 95 to 105 and 88 to 100 ms, after 71, 48 and 50 moves in 20 s. Those were other machines than the problem's, so only the evenness can be compared.

## What I got wrong

- **Stalls were first sampled by the meter's timers,** which are 50 ms apart. They missed a freeze of 20 ms in every 300, and their luck moved producers between equal relays. A timer now runs every 8 ms or every beat, and each result puts it off.
- **Evening out went by a report that was a quarter of a second old,** so a step of load moved a producer to a sibling that only seemed idle. The difference must now last for six reports.
- **The first p99s were worse after the move,** at 80 to 90, since a relay's beat grew with its producers. It now follows an even share of the member's.
- **While all links were full, as a site came back, a member's producers piled up on one relay.** Links are shared by connection, so that member got less. A relay whose bundles take twice their least, and 100 ms more than it, now takes nobody. Its gain is within the noise: the worst second had 839 and 695 ms on two simulated seeds, against 694 to 950 in five runs without it, and 578 and 694 with no handing over at all. Three stricter rules gave 692 to 946.
- **Across four sites at full size, a change of leader sent most of a member's producers to its idle relay,** which could not carry them, and they would not go back for four seconds. That member's p99 was 2.5 s for six. Past four thirds of an even share, a sibling now takes one at a time, unless the cause is stalls. A first move may also be undone at once.
- **A producer's own rule used an answer of the brokers that was up to five seconds old,** and so left a sound relay as an overload deepened. It now asks again first.

## After an outage

On 268 crowded machines at 400,000 events/s, beside two liars, acknowledgements took 20 s to recover from an outage of 5 s, and waited up to 9 s. Producers were handed over 815 times. Six of 28 relays had been emptied before the outage, and near the end three or four sent 200 to 420 MB/s while others sent 12.

### Reproducing it

A simulation at a twentieth of the rate recovered in 6 s, as fast as its links allowed, and took two minutes and 4 GB. So for these experiments I built the product with its sizes in bytes divided by 32, such as grants, windows, batches and buffers, and kept the full number of servers and producers. That build is not in the repository. Relays' links were 160 to 400 MB/s in full-size terms, and processes were frozen at random, as a crowded host does. Figures are seconds from the end of the outage until acknowledgements were usual.

| Case | What it has | Before |
|---|---|---|
| Narrow | Half the load, most of it from one member with seven relays | 6.8, 7.3, 11.8 |
| Noisy | Relays that stall more as they get busier, and voters that can execute twice the load | 9.4, 10.4, 9.4 |
| Crowded | Voters and stores that stall too, and can take 1.6 times the load. A third of the relays are frozen for a sixth of the time | 19.8, over 20 |

### Two causes

**Backlogs herded.** The first relay to get through its backlog looked quicker to all its siblings at once. Each sent it a third of its producers at every report, until it had over 30 where 9 were its share. It then sent them on, and each move pauses a producer for a trip. The bound at four thirds of a share went by a stale count, and did not hold if the cause seemed to be stalls, which a busy relay always has more of.

A sibling now takes an eighth of an even share, and must then convince again. That replaces the bound and its exception.

**Idle relays were refused.** A relay called itself behind for a single late bundle, which on crowded machines is nearly always. And a producer would not go to a relay that said it was slow, though its own was seconds behind. A producer now goes where its own relay sends it. A relay is behind by the same test whether it gives or takes, or if even its quickest bundle has queued.

| Change | Narrow | Noisy | Crowded | Kept |
|---|---|---|---|---|
| Steps | 6.0, 6.4, 8.2 | 7.3, 6.8, 7.8, with 89 moves for 304 | Over 25 | Yes |
| Producers obey though they have blamed the sibling, with no steps | | 10.1, 10.8, 12.9 | | No |
| Steps, and that | | 7.3, 6.8, 7.8 | | No |
| Steps, and a full link is called slow only if no sibling can help | 7.8, 8.8, 6.8, where steps alone had 7.2, 7.2, 6.8 | 7.7, 6.8, 7.8 | | No |
| Steps, and only a few producers at once flee a full link | 7.3, 9.2, 6.5 on the same seeds | | | No |
| Steps, and only a backlog makes a relay behind | | | 22.2 | |
| Steps, and producers go to a slow or blamed sibling | | | Over 16 | |
| Steps, only a backlog, and producers go to a slow sibling | | | 11.6, 15.7 | No. It moves producers while all links are full, which a test forbids |
| The same, and a relay whose quickest bundle queues is behind too | | | 15.4, 15.6 | Yes |

So steps alone made the crowded case worse, and the second fix needs both its parts. The crowded case has only two seeds, and cannot do better than about 9 s. `TestBacklogsDoNotAllGoToTheFirstRelayThatIsThroughItsOwn` has the herding at the product's own sizes. On six seeds it took 6.7 to 15.2 s before, and 5.0 to 5.7 with steps. No test has the second cause by itself.

At full size, with steps alone, there were 249 hand-overs and acknowledgements were usual after 16 s. That is one run, on machines that lost 117 cores to other tenants. Appends went at about 520,000 a second from the outage until they were level, so the goal of 10 s is not met, and the limit seems to be the whole cluster's now.

### Wrong guesses

- I expected producers' own rules to be the trouble. With no leaving of a relay whose link is full, recovery took 9.2 to 11.3 s where it had taken about 7, since a member whose relays are all narrow gains by other members'.
- I suspected that the last members with a backlog are held as floods. Without that rule, a noisy cluster with wide links took 10.0, 8.6 and 9.5 s, against 9.2, 9.3 and 9.9. It does cap those two members and the rest at about 1.4 times the load, which would matter if their backlog were longer.

### What is left

A member with two relays, of which one is narrow and the other stalls, is level last. Producers flee the second as soon as they have been sent there.

The hold on floods may bind sooner on real machines than it did here. In a healthy run on the same machines, only the two busiest members were 2 s late for the first 8 s. All their relays sent an equal 98 MB/s, though some later sent 220. No run has tried a looser hold there.
