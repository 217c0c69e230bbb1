# The seventh rules at full size

Latencies are p50 / p99 in ms. The machines are shared virtual ones, so only runs on one cluster can be compared. The shape has 268 machines: 7 voters of 8 cores, 42 stores of 6, 28 relays of 3, 20 producers' machines of 4, 170 workers' of 2, and one that keeps the time.

## The questions

One machine cannot carry 400,000 events/s, and at the rates that it can carry, fixed costs hide those that grow with the load.

1. Where do voters, stores, relays and clients spend their time at the full load, and where does a voter spend it in the worst day's rush, with 4,096 lanes and 5,000 producers? [The last runs](spool.md#on-separate-machines) found its loops full, and had no profiles.
2. Which length of [beat](beats.md), and how much patience, give the best tail and cost at the full load? Do `late.toml` and `worst.toml` now hold, with the quicker sweep and the debts for trickling sources?
