# A member that a relay passes over orders its bundles ahead

## The problem

At [full size](full-size.md), two liars raised the p99 from 120 to 152 ms. One's relays sent nothing to two honest members, which learnt of each bundle from the proposal and then pulled it in four hops. Their blocks waited 13 ms for payloads on average, where others' waited 1 or 2, and workers needed them as sources.

## Options

| Option | Verdict |
|---|---|
| Holders announce hashes early, and pulls stay as they are | It keeps the four hops, and the search of every sibling for each bundle. Not built |
| One holder forwards the whole stream | One of six stores may supply a member 17 MiB/s, and a stream can be more. A silent holder would also miss every bundle. Not built |
| **Peers take turns, each for up to eight numbers** | Chosen |

An order goes to all of a peer's stores, so nobody needs to know where the stream is placed. It names numbers, so it runs out by itself, and needs no lease or cancellation. A store forwards within the allowance for pulls, and leaves out what would have to wait.

The stream's member pays for a forwarded bundle as for a pulled one, and no more are on order than could be pulled at once. The voter checks the key first, or a peer could sign bundles of its own at that member's expense. A bundle that is missed gets the time of a pull, and is then pulled by its hash.

## What it gains by itself

In simulated time, with hops of 1 ms, these are how many of a second's 200 bundles the member executes over 1.5 ms after another.

| Case | Without | With |
|---|---|---|
| Two stores a member, 4 MiB/s | 116, and the mean lag is 2.2 ms | 0, and 0.1 ms |
| Twelve stores, 20 MiB/s | 177, and 3.7 ms | 0, and 0.1 ms |
| One store, and two of the five holders forward nothing, or forgeries | 44 | 0 |
| One store, and every holder leaves out one in 37 | 44 | 5 |
| One store, and two holders keep breaking their connections | 44 | 16 |

It pulled 202 bundles' worth of bytes, against 204. When the relay came back, 29 bundles came twice.

On one machine of 32 cores I ran `with-stores.toml` with the two liars, in turn with the commit before. A pull is quick there, and the mean wait for payloads was zero in both, so this shows only that forwarding is cheaper than pulling.

| Pair | p50 / p99 before, ms | After | CPU an event before, µs | After | Stolen, core-seconds |
|---|---|---|---|---|---|
| 1 | 29 / 57 | 34 / 64 | 413 | 415 | 74 and 102 |
| 2 | 27 / 47 | 26 / 41 | 402 | 388 | 18 and 4 |
| 3 | 26 / 45 | 25 / 41 | 394 | 382 | 3 and 2 |

## What I got wrong

A peer's rest first doubled at every miss. That shut out each liar at once, but real links are late for 1 or 2% of bundles, so by arithmetic the honest peers would mostly have been resting too. A miss now costs 250 ms. The price is that a liar who forwards some can have about four bundles a second pulled, of each stream.

## What is left

- Any bundle from the relay ends the orders, so that nothing comes twice for long. A relay that sends a member a few bundles a second, or all of them late, therefore costs what it did before.
- Members without stores neither place orders nor fill them.
