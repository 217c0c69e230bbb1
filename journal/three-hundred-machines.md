# The whole case on 300 machines falls to a quarter

This is the problem that led to [stores](stores.md), as it stood before them.

## What happened

With 300 workers on ten machines, the same brokers and relays carried 400,000 events/s, also with one dead and one lying broker. Minutes later,
`everything.toml` put each worker on a machine of its own, and added a second liar and hostile workers. It was seconds late from the first second, ten before any injected fault.

| Run | Delivered a second | Blocks a second | Into a broker, MB/s | Lanes lost by healthy workers |
|---|---|---|---|---|
| Before `58ea8a2`, on slower links | 146,000 | | | 31 |
| `cf9e924`, with one honest broker not started, by my mistake | 107,000 | 4 | 159 to 174 | 3 |
| `cf9e924` | 102,000 | 3 | 197 to 237 | 129 |

The second run had three faulty brokers, one more than is allowed for. The checker called three of its moves needless. Each went to a worker that had joined about 23 s
before, where it allows 15, with a power loss in between. So I take them for slow handoffs. The third run broke no check.

## What is known

| Measured on the same machines | Result |
|---|---|
| The probe's appends alone, with all 336 machines up | 406,000/s at 5 / 10 ms |
| The probe, also feeding 300 machines | It falls behind. Five brokers took in 405 to 418 MB/s, and two 335 and 366; p99 about 400 ms |
| Our brokers' processors | 1.1 to 1.7 cores of 8 |
| Their tunnel's busiest process | 70 to 79% of a core at about 200 MB/s in. With ten workers' machines it took 62 to 88% for 436 |

So many peers make each byte dearer in the tunnel, and the links were overloaded from the start. But an overload alone should level off, and on ten workers' machines
it does: offered 1,000,000/s, the cluster delivered 448,000.

## Guesses, none tested

- Every worker talks to all seven brokers, and under delay adds spares and resends. With a tunnel for each peer that may cost far more than its bytes.
- Votes wait in the same queues, so blocks fell to 3 a second. The bytes in flight are bounded, and so slow blocks bound the rate.
- Two liars leave five sources, of which two fell behind and served almost nobody.

I had blamed the earlier run on its slow links, and did not repeat it until the end. The next step is to vary one thing at a time: 300 machines with no liars at
200,000/s, and then the liars on ten.
