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
