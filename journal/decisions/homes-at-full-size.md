# What homes add to the tail and the cost at full size

Latencies are p50 / p99 in ms. **The goals were missed:** 32 cores of servers, a p99 of 40, and 100 with 3,000 workers. Only [calming Go's monitor](wake-ups.md#calming-the-monitor) showed a clear gain in cost.

## Is gathering the tail?

A source needs its voter and all its stores, so the guess was that their pauses make the tail. These are the percentages of events that spent over 16 ms in a stage, at 400,000 a second.

| Run | Waiting for payloads, at a voter | Gathering, at a home | From a worker's first copy to its third |
|---|---|---|---|
| The quietest cluster, 37 / 58 | 0.01 | 0.04 | 0.05 |
| A relay with a queue, 42 / 122 | 2.7 | 1.4 | 2.6 |
| Stores' machines nearly full, 51 / 99 | 10.2 | 4.7 | 10.4 |

So on the quiet cluster it is not, since the standing spare hides one late source. Where machines are full it is a part, but a smaller one than the voter's wait. On the simulated host, all 42 stores then froze for 5 to 50 ms at random, in one run each:

| Part of the time frozen | None | 0.5% | 2% | 5% |
|---|---|---|---|---|
| p99 | 23.6 | 23.6 | 24.1 | 33.2 |
| With no standing spare, on a build whose blocks were later | 27.9 | 28.7 | 31.0 | 37.5 |

At 5%, 4.4% of events waited over 16 ms for payloads, and 0.4% for gathering. In one light run on real processes, with each of 12 stores frozen for 5 to 50 ms every second or two, gathering had a p99 under 4 ms.

## A spare that only signs

A standing spare's bytes are a quarter of all that stores push and deliver. I built *seconding*: while a lane flows well, the spare sends only signed heads, for which its home gathers nothing. Any holdup recalls it to a full copy, and it never vouches.

| | Before | With seconding |
|---|---|---|
| Simulated p99, with stores frozen 0, 2 and 5% of the time | 23.6, 24.3, 33.3 | 23.5, 24.2, 33.7 |
| Events gathered in those runs | | 23, 16 and 4% fewer |
| At full size, on nearly full machines | 58 / 104, 51 / 99 | 52 / 95 |
| Stores' cores there | 45.2, 46.6 | 45.6 |
| Copies sent of each event | 4.7 | 4.5 |

**It was taken out.** An event could be released on f full copies and one signature, where the default promises f+1 copies. And it saved least where that mattered most, since trouble kept recalling it. The code is in the commit "Have a standing spare second the other sources".

## What a store's time goes on

I expected blocks to be the cost. But stores took 33 cores at 55 blocks a second, and 35 at 127, though on two clusters. These are shares of the first:

| Cause | Share | Forced? |
|---|---|---|
| Hashing events, and checking batches | 22% | Yes |
| AES, on 170 MB a second | 10% | All but the spare's part |
| Socket calls | 14% | Their copies are |
| Writing bundles | 9% | All but 2%, for opening the file |
| Copies and allocation | 14% | About a third |
| The scheduler | 10% | No |
| Pushing, gathering and feeding | 12% | About half |

By that estimate the floor is near 19 cores for stores alone. No part of the rest is large.

Four members with six stores each and 64 workers, at 30,000 events and 52 blocks a second on a crowded machine, gave these packets for each store and block:

| Peer | Data in | Data out | Bare acknowledgements, both ways |
|---|---|---|---|
| Siblings | 9.3 | 9.3 | 11.1 |
| Voter | 3.7 | 5.3 | 2.9 |
| Workers | 0.4 | 6.9 | 4.1 |
| Relays | 2.7 | 1.3 | 1.1 |

The floor for siblings is five each way. Pushes had gone every 4 ms however slow the blocks were, and that run already has the new rule: a third of the time that ordering takes, from 4 to 12 ms. By arithmetic that saves 2% with six stores and a tenth with sixteen. It was not timed by itself. Late bundles raise that time just when pushes should hurry, so the gap is least while homes have to ask.

| Idea | Verdict |
|---|---|
| Sampling the heap an eighth as often | Kept. The samples were 0.6 to 1.2% of a store's profile. Not timed |
| Keeping the segment's file open | Not built. It would save 2%, but a folder would need closing, and its removal would go unseen |
| A spare that sends only when asked | Not built. By estimate it saves 6% of stores and adds 1 ms, much as rarer blocks would |
| Fewer allocations at workers | Not built. They are 6% of a worker's time, in dozens of places |

## 3,000 workers

They had 105 / 156 where 300 had 43 / 65. Blocks came every 24 ms, since their gap grew with the root of the workers, and that slowed batches and reports too. Then homes served each worker at only every second block, by a rule that protects votes, of which a home has none.

Now at most 576 workers count towards the gap, which gives 10 ms with six stores. The rest take turns, and a home skips only the turns that it has no time for. That gave 101 / 189 on a slower cluster, where 300 workers had 51 / 99. So the p99 went from 2.4 times the small group's to 1.9, in one run each, and voters took 20 cores against 14.

Events that were gathered late also waited for the next turn, and now go at once. That was not timed.
