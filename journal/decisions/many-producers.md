# The budget of batches grows for a crowd

## The problem

The goal is a p99 of 100 ms for 20,000 producers at 400,000 events/s. Each sends 20 events a second, so that needs about 300,000 batches a second. The budget of signatures was 40,000, or 120,000 with three stores, which left 500 or 167 ms between batches however idle the cluster was.

## The floor

These are core-µs for one small batch. They are estimates from one profile of 2,000 producers on a crowded machine, where every client's memory is cold.

| Where | µs | At 300,000 a second |
|---|---|---|
| The producer, which signs once and checks three roots | 130 | 40 cores |
| Its relay | 45 | 14 cores |
| A store of each member | 12 | 4 cores for each member |

So the producers' own machines decide whether a test can meet the goal. Eight machines of four cores cannot.

## Options

| Option | Verdict |
|---|---|
| A higher default | Rejected on paper. One hostile member could then spend it all, and a small cluster would queue |
| Growth for as long as no bundle is late | Rejected on paper. A bundle is late after 30 ms and twice its least delay, so the queue would settle there whatever it saved |
| A pace of twice the queue, which fades by a sixteenth at each count | In the model, queues reached 90 to 144 ms to shorten a pace of 117 |
| **A quarter more at each count, an eighth less while a queue lasts, and then a hundredth more** | Chosen. Queues stay under 78 ms at every capacity from 150,000 to 400,000 |

The budget grows only towards what the members want with the f busiest counted as the next, and no member gets more than the whole of the old budget. So a store's guard against one member is unchanged, and a single member with 20,000 producers still needs a vote. A broker asks for the pace that its own queue allows, but enforces the one that it would ask for with no queue. Otherwise one slow broker would hold relays that the others had told to go on. Growth waits for the fifth rules for the same reason.

Brokers cannot see a queue in a relay's sockets or on its producers' machines. The relay can, since each batch says how many of its producer's have no result. It gives the growth back in proportion to those that it does not hold. That has run only on the simulated host, once for each case, with 100 producers and relays of one core that suddenly slowed. It helped in one case of four. In the slower cases producers also left their relays as slow, about once a second each.

| The relays are so many times slower | 22 | 26 | 32 | 40 |
|---|---|---|---|---|
| The longest wait, as the median of eight seconds, in ms | 150 | 210 | 570 | 230 |
| With the rule | 150 | 230 | 335 | 245 |

On the simulated host, 100 producers under a budget of 1,000 send over 2,500 batches in their third second.

## Producers that left sound relays

The first run on separate machines had 2,500 producers on each four cores, and collapsed. They were still shaking hands when the load began. Their results then waited for a processor, so they left their relays as silent 18,708 times, and handshakes took a quarter of their time. A producer's patience is now at least eight times as long as its own alarm was late. In the test, one that runs for 10 ms in every 300 stays for five such turns, where it had left.

## Not built

| Idea | Why not |
|---|---|
| A relay checks a bundle's batches together | It saves an inversion, or about 3 of its 45 µs. One bad guest would have the whole bundle checked again on the loop |
| A relay skips its own member's signatures | One stolen key could then have brokers punish the member's relays |
