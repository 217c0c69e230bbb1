# Make a batch cheap and send more, rather than align the waits

## The problem

At 400,000 events/s an event waited up to 14 ms for its batch, and then up to 8 ms for its bundle. Sending more often
[had lost before](spacing-by-delay.md). A profile showed why it might: on the producers' machines, checking f+1 signatures for each
*result* took 47% of all processor time (47.6 of 102 s, at 34,000 batches/s). Signing the batch took 11%. No consumer waits for a result.

## Aligning the waits (not built)

A relay could give its producers a phase, so that a group's batches arrive together and the bundle is sealed when the last is in.
I tried it in a model, not in the product: 15 producers in two groups, each batch late by a random time with the mean shown, and a
timer for stragglers. These are p50 / p99 in ms, from an event to the seal of its bundle.

| Pace | Mean jitter | Independent | Aligned | Bundles a second |
|---|---|---|---|---|
| 14 ms | 0.5 ms | 11.0 / 20.1 | 8.4 / 15.6 | 142, 142 |
| 14 ms | 1 ms | 11.5 / 21.0 | 9.7 / 18.0 | 142, 143 |
| 5.3 ms | 0.5 ms | 4.5 / 8.2 | 3.9 / 7.3 | 377, 389 |
| 5.3 ms | 1 ms | 4.9 / 9.8 | 4.7 / 8.5 | 377, 485 |
| 20 ms | 4 ms | 18.9 / 38.0 | 18.0 / 33.0 | 100, 130 |

Alignment trades the wait for a timer for the wait for the slowest of the group. At the old pace it saves 3 to 4.5 ms of the p99. The quicker pace
alone saves 11, and then alignment is worth about 1 ms, for a shared clock in the protocol. The model also gives it a perfect clock.

## What was built

- Each result holds the hash of the one before it. The relay gathers a busy producer's results for 40 ms and proves only the last.
  A result that no other will follow goes at once, so a caller that sends and waits loses nothing.
- Batches are spaced by a fifth of a trip, not half, and bundles by a tenth. A bundle of half the size also leaves its relay in half the time.
- Signing moved to the library that already checks signatures: 17 µs against 38, on a busy machine.

On separate machines at 400,000/s, with other changes in both: p50 / p99 of 44 / 75 ms with a fifth and a tenth, and 50 / 92 with a third for both.
The price is the acknowledgement, which comes about 20 ms later for a busy producer on a busy relay.

## Options that lost

| Option | Why |
|---|---|
| Checking the f+1 roots as one batch | 103 µs against 128. Too little beside sending a seventh as many |
| A cache of checked roots for all of a process's clients | It would flatter the lab, where a thousand producers share a process, and help no real one |
| Checking a bundle's batches together in the relay | 26 µs each against 43, but 0.2 ms later, and one bad guest spoils every check |
| f brokers skip each stream's batch signatures | Safe, since any 2f+1 reports would still hold an honest checker. It saves 2/7 of 23% of a broker's time, but brokers would then store and report what they had not checked |
| Shorter event headers | About 14 of 1,071 bytes |
| One producer over several relays | Execution would have to hold early batches over from block to block. So seven producers at 400,000/s still put 430 MB/s on each of seven relays, and the weaker machines fall behind |

## Five thousand producers

They had 294 / 1,495 ms at 200,000/s. There were four causes.

1. Producers start with no pace, and brokers count them only every 250 ms. One-event batches left a backlog that drained at a quarter of the budget.
   A relay now paces producers that start together by their number. In a simulation of 80, 2,400 events took 2,267 batches before, and under half as many after.
2. Queueing could not slow them, as its spacing stopped at 80 ms and the budget's was 125. It now adds to that.
3. Every producer pinged the brokers after its first 100 ms: 1,239 of 1,250 in one process, in one second. Patience now grows with the pace, and the first pace with the relay's connections.
4. The budget was split evenly among members, so the one with 1,428 producers waited 250 ms, and the one with 238 waited 42. The first decided the p99.
   Members that are slow already now yield a part, which gives 125 to 140 ms for all but the smallest. One pace for all would let a hostile member slow everyone.

With the first three mended, separate machines gave 166 / 686, and a p99 of about 330 once settled. I had expected the start to be cured too. It still
took 6 s: five machines of four cores held all the producers, and their timers ran up to 640 ms late. With a pace longer than a trip,
no result has a successor on its way, so none share a proof.
