# A spare on trial, in place of blame

## The problem

With exactly f+1 sources, every one of them can stall a lane. The consumer must get rid of a bad one within about
100 ms, yet 130 workers must not all leave a broker that paused once, and nobody may move when the whole cluster stalls.

## Options

Only the last was built. The others failed on paper.

1. **Time each source out.** An idle lane and a stalled cluster look like three dead sources.
2. **Drop whoever lags the others.** A liar signs for an event that does not exist, and the honest sources lag. With two
   liars and one honest source, a vote drops the honest one.
3. **Always keep f+2.** It hides one liar completely, but adds a third to the traffic that already limits the cluster.
4. **Add a spare when a lane is held up, and judge afterwards.** Lag is counted only for events that were then verified,
   and only from the first source that told the truth. If nobody did badly, the newcomer goes.

Dialling a spare when it is needed would put a TLS handshake into the delay, so a consumer stays connected to all
brokers. That also solved a case that I first missed: two silent liars and one honest source that is cut off look
exactly like an idle lane. Only the other brokers' heights give it away.

## Figures

Simulated time, LAN delays, seven brokers, a 1 ms tick, and one or two of a worker's three sources turning bad together.
The longest that any event or commit waited, in the tests of `internal/fetch`:

| Fault | Wait |
|---|---|
| Killed | 3.7 ms |
| Frozen, unplugged, or cut off from the others | 24 ms |
| Withholding events | 23 to 51 ms |
| Withholding vouchers | 73 ms for a commit, and nothing for events |

At full load the tick is 8 ms, which adds 14 ms to the first wait.

With 70 workers, each broker starts with exactly 30. When one goes, the others have 33 to 38. Once it is back it has 7,
11, 19 and 24 after each of the first four seconds, and nobody moves after it has 27 against the others' 30 or 31.
Replacements are drawn by lot, not by load: loads are up to a second old, and everyone would pick the same broker.

600 seeds of random faults, with two liars each, passed. The whole-cluster simulator then found what they had not: a
worker whose commit result was lost subscribed at a new source below the lane's start, after retention had moved on, and
could never get a voucher again. A start that f+1 sources bear out now counts as committed.

## When every source looks late

I had judged lag against a fixed margin, which the simulator's quiet network never tested. Counting spares on real
processes (the clearing scenario at 10,000 events/s for 12 s, on 32 shared cores with a load average near 90) showed
workers swapping sources for nothing. A starved machine makes every source late now and then, and a newcomer's blank
record made it look better than the rest. Now a source is judged against the best one, and a newcomer starts with that
one's record. Two alternating runs of each, too noisy to compare latency:

| Spares tried by 300 workers | For lag or load | For a held-up lane or commit |
|---|---|---|
| Fixed margin | 322 and 1,652 | 624 and 1,322 |
| Against the best source | 18 and 196 | 534 and 1,410 |

The second column stays: on such a machine brokers really do pause for longer than the wait.

## Credit

One window for a whole connection can deadlock: three sources fill it with different lanes, and nothing matches. A window
for each lane with "always at least one event" lets 4,096 lanes hold 4 GiB. So lanes get even shares of a budget, a source
says what its next event needs, and the consumer lends room for 32 large events at a time. At first 32 stuck lanes
could keep all the loans, and so stop large events on every other lane. Writing off a loan that is overdue would bring back the
4 GiB. So a second 32 go only to lanes whose last take found nothing: their consumer is waiting, and the loan comes straight back.
