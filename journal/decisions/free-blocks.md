# Blocks go free of the beat at the full load

Latencies are p50 / p99 in ms, and costs are core-µs an event of all processes. Each figure is one run of 18 s at 400,000 events/s. They took turns on 89 machines, with 39 to 54 cores stolen.

## The problem

[The beat](one-beat.md) should have left no wait between a sync and its block. [Traces](where-time-goes.md) showed 16 ms from the fifth member's sync to the proposal, and 22 on crowded machines.

At this load a beat's bytes take much of the beat to arrive, and two thirds of the events are in full bundles, which go at any time. A broker held each back until its whole beat was synced. The leader then waited for a quorum's reports, and a fifth of a beat more. Whatever missed that waited another beat.

## The options

One machine of workers often filled its link for a second or two, which set the whole run's p99. So the table also has the median second's.

| Design | p50 / p99 | The median second's p99 | Cost | Blocks a second | From a sync to its block, mean |
|---|---|---|---|---|---|
| `00f8e015` | 47 / 159 | 94 | 218 | 120 | 13 |
| Blocks on a beat of 16 ms | 59 / 169 | 103 | 164 | 62 | 18 |
| The same, beside two liars | 55 / 102 | 96 | 159 | 63 | 16 |
| Free blocks at least 12 ms apart, and a beat of 16 | 55 / 105 | 105 | 171 | 75 | 15 |
| **Free blocks, and a beat of 8** | 52 / 141 | 124 | 211 | 119 | 14 |
| The same, beside two liars | 44 / 118 | 106 | 209 | 129 | 10 |
| The same, with the two changes below | 45 / 83 | 80 | 209 | 128 | 12 |
| The same, beside two liars | 43 / 248 | 89 | 209 | 129 | 10 |
| The same, with no reluctance to pull | 48 / 85 | 80 | 189 | 100 | 14 |
| The same, beside two liars | 44 / 207 | 105 | 208 | 131 | 10 |

So 13 ms of the median cost 45 µs, nearly all in frames for workers. It gives back most of what the beat had saved at this load. I chose the time, since that is the main job's number and no machine is short of processors there. The tails of single runs are too noisy to rank the designs.

Blocks go free only where the load has shortened the beat, and a member's stores can afford two blocks a beat. A cluster whose voters' timers are late goes back to the beat, and so saves the processors. Nothing changes without stores or at lighter loads. It is the rule that distant sites already had, with one more reason to apply it.

On 268 very crowded machines, free blocks took the wait from a quorum's sync to the proposal from 22 ms to 15. Proposing bundles eagerly there gave 20, and two threads for each process 48. I had hoped that fewer threads would wake fewer cores. They only made timers late, and so the beat long.

The switches are in the history, as the commits "Try reports and blocks off the beat" and "Try free blocks".

## Relays waited for the wrong moment

A relay sent its beat's bundle at the deadline nearly every time. A producer learns of the beat half a round trip late, and its batch takes the other half and a timer's error. That is over 3 ms, and with a beat of 8 ms the deadline was 2.5. So most batches missed it, and events waited 3.3 ms at the relay where they had waited 1.9. The deadline is now 5 ms, or five eighths of a shorter beat. A bundle still goes as soon as its last batch has come.

Having each producer seal earlier by its measured lateness would gain the same, with one more controller.

## Late streams and crowded stores

Pulls cover a late link only while they are quick. On crowded machines they took over 35 ms, so brokers took their own links for full and waited for the relay.

- **A stream that stays 20 ms behind other members' for a quarter of a second moves to another store,** unless most of the member's streams are late. Each such move is followed by a rest that doubles, from a second to a minute, since a relay can be late on purpose. It changes no store's share for the same reason.
- **A store's share is cut from a mean lateness of 1.2 ms** of its timers, where the guess had been 3. Of 42 stores, the nine that were over 70 ms late with a tenth of their bundles showed 1.5 to 2.9 ms, but for two that showed 1. One of those had the slow link. Those that were under 30 ms late showed 0.3 to 1.2.

Together they took the mean wait for payloads from 1.8 ms to 0.5 in the table's runs, but the beat's own run had 0.6. Those machines were too quiet to judge them.

I also tried cutting a store at twice the middle one's lateness, and not 2.5 times. A store with a third of its speed was then left nearly idle, and `TestAStoreWithAThirdOfItsSpeedGetsWhatItCanCarry` failed.

The move is one more rule, and I meant it to replace the reluctance to pull. Without that the runs were no better, and it guards full links after an outage, so it stays.
