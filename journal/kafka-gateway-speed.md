# The gateway's latency at 100,000 events a second

The aim was to add under 10 ms at p99. The lab plays one scenario through either the Go client or franz-go and a gateway, so both are timed and checked alike.
All figures are milliseconds from due time to delivery, three runs each, with everything on one 32-core virtual machine whose host had other tenants.

The first version carried the rate, but slowly. These runs lasted 10 s, with the profiler on:

| Variant | p50 | p99 |
|---|---|---|
| Go client | 69, 70, 30 | 415, 333, 101 |
| Gateway, with one Tallylog client | 277, 243, 264 | 614, 609, 497 |
| The same, and franz-go lingering 3 ms | 210, 218, 200 | 481, 389, 369 |
| The same with no linger, and acknowledgements spaced | 253, 124, 287 | 911, 374, 829 |

Two things showed. Acknowledgements came in clumps, up to 300 ms apart. One block settles all five of a producer's requests; the producer then spends its whole window
at once, and everything after that waits a round trip, which makes the next burst larger. And the one client's loop, which hashes for every consumer and signs for
every producer, was busy for 4.3 to 6.0 s of a profile of about 6 s.

I had expected spacing alone to cure it. It did not: it made more and smaller batches for a loop that was already full. That first spacing also timed each request
through the queue of spaced answers, so it fed on its own delay, and would shrink by only a few percent a request after a stall. Runs at 2,000 events/s on a machine that
was busy with other work said nothing either way.

The second version has a pool of up to eight clients, and times appends on a goroutine of their own. These runs lasted 15 s, with no profiler, on a later commit, so the
Go rows are the only bridge between the two tables:

| Events/s | Variant | p50 | p99 |
|---|---|---|---|
| 100,000 | Go client | 31, 25, 24 | 97, 54, 49 |
| 100,000 | Gateway | 36, 33, 32 | 76, 62, 74 |
| 20,000 | Go client | 18, 17, 15 | 26, 25, 22 |
| 20,000 | Gateway | 22, 20, 18 | 35, 32, 29 |

So it adds 7 ms at 20,000 and 19 ms at 100,000, by medians: a miss. The pool without spacing was not measured, so the share of each in the gain is not known.

What is left, by reasoning and not by measurement: a window of five costs up to a fifth of a round trip at the producer, and a request is answered only when the slowest of
its nine sessions is. Those sessions probably also explain why the gateway takes 4 cores even at the lower rate, since each checks its own results' signatures. One
session for each producer, which needs a cursor of 2 KiB, is the next thing to try.
