# The baseline, and what was compared with it

The baseline is `853549b`, "Baseline: carry payments end to end on seven brokers".

| Run | Result |
|---|---|
| Separate machines, 200,000/s (a commit shortly before it) | 62 / 102 ms, no violation |
| The same, 400,000/s | 255,000/s delivered |
| A quiet 32-core machine, 50,000/s for 15 s, three runs | Held the rate, at p99 5.9, 1.3 and 1.2 s. The first, on a starved host, lost lanes |
| The same for 60 s, once | Fell behind, at 43,000/s, with no violation |

I named it too early. It was meant to be the first commit that holds 50,000/s for 60 s, and I judged that from a 20 s run, since the only
machine at hand was too busy for a fair one. The first 60 s run that held was of `7a61f8c`.

## Embedded or separate relays; full or digest copies

Both are settings, so both are in main. One run each on separate machines at 150,000/s, p50 / p99 in ms:

| | Healthy | One dead and one lying broker |
|---|---|---|
| Separate relays, full copies (the defaults) | 74 / 149 | 106 / 177 |
| Separate relays, digest | 75 / 115 | 91 / 132 |
| Embedded relays only | 140 / 440 | Not run |

An embedded relay makes its broker send each byte six more times, on the link that its votes and deliveries need. It stays for small clusters.

Digest copies cut p99 by a quarter. They stay off by default, because a commit then shows only that the owner, or a broker in league with it, had
the bytes. I expected digest to rescue 400,000/s on links that were nearly full. It did not (86 / 213 against 78 / 160 a few minutes earlier): the
limit there is what a broker takes in, which digest does not change.

I ran both again after the later work on pacing, once each. Embedded relays had 57 / 104 at 200,000/s, against 44 / 71 for separate ones. At 400,000/s digest had
67 / 369, with one broker lagging, against 60 / 93 for full copies half an hour earlier; with a dead and a lying broker it had 76 / 155. Neither default changed.
