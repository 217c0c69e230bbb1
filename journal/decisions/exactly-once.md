# Results that are appended exactly once

## The problem

A worker reads a payment and writes a result. The best that a user could do was a named producer for each lane, with the lane's offset as its cursor. That passed every test at one member. With workers of three members being killed, it netted 1,998 of 47,995 payments twice, because names belong to one member.

## The options

| Option | Outcome |
|---|---|
| A named producer for each lane | Doubles results, as above |
| Names that members share | Not built. A hostile cursor could skip payments with no voucher |
| Transactions, as in Kafka | Not built. Readers would wait behind a hostile member's open transaction, and lanes would hold events that never count |
| The signed commit rides in the trailer of the batch that holds its results | Chosen. Execution applies both or neither, and keeps no new state. Stores, extracts and proofs carried trailers already |

## How it works, and why

- **Each lane names its start, which must be the committed offset.** That makes every retry safe, so the worker never has to learn a lost outcome. It opens another producer and sends again, and the verdict tells it where the lane stands.
- **Only lanes with results leave the ordinary path.** My first design was to switch off overtaking and repeats for the whole worker. But a lane with no results can be committed by a request, which also works on full disks. A batch has its own overtaking, or late sources would cost a worker its lanes.
- **The commit counts each lane's results,** so a proof names one lane and range, and not all that the worker held.
- **Any failure of `Emit` fails the call.** Otherwise a handler that ignored the error would commit events whose results were dropped.
- **A commit that does not open is turned back, and its session goes on.** An honest one may be signed in the era before.
- **Commits are checked when their bundle arrives,** and again only if keys have changed. Those of bundles that were pulled or replayed are checked in parallel by execution. They took 5.4% of brokers' processor time in a profile with four brokers, 42 emitting workers and 40,000 events/s. Their checks count in the member's budget of signatures, and toward its pace.
- **No commit divides a call.** Rounding down is not enough when vouchers end inside the first call, since the lane would then never move. So the worker releases the lane, and in its next epoch makes a call that ends there. A call is cut beforehand to the rejections that a commit can list. Both were once [repeated within the epoch](../bugs/groups/repeat-in-one-epoch.md).

## What failed

- The new request fields were first a message and a string. A torn one then failed to decode here, and not in the last release, so both are bytes.
- A batch first left room for every result to be encrypted for all members, in case its topic became private. That cut a batch of small results to about a quarter. Now the calls are made again in that rare case.
- A test of late sources had f+1 brokers hide one lane for ever, and passed only while its last reader happened to choose others.

## Full disks

Full disks take no batches, so an emitting group cannot commit to free them. Its topic is therefore [held back while there is room for the results](../bugs/disks/no-room-for-results.md).

## How it was checked

- The simulator's workers emit in about a quarter of all seeds, and 211 of those passed. Each of five planted bugs was caught by seed 259 at the latest.
- The audit's `results` held through 200 faults, three outages and a recovery, beside two liars. With the timer allowed to commit past results, it reported events with no result.
- The lab's three passes held with stores, private topics, two liars and an outage of three more brokers, at 2,000 payments a second.
- On `tallylog dev` with stores, the workers of three members were killed twelve times each way, from Go and from the command line. All 1,048,000 payments were copied once and in their keys' order, and every account's net sum was right.

These are single runs of one worker there, on a crowded machine, and before batches were filled:

| Payments | `settlement net` | `consume --exec cat --emit`, to a private topic | The same with no `--emit` |
|---|---|---|---|
| 10 | 0.39 s | 0.30 s | |
| 1,000,000 | 7.8 s | 17.8 s | 13.5 s |

## Latency

`scenarios/three-passes.toml` appends 100,000 events/s in all, and ran on a quiet machine of 32 cores. The goal is that each pass adds at most 120 ms to the p99 of a plain delivery. Each cell has three runs, in ms.

| Build | Plain p99 | After one pass | After three | p50 after three |
|---|---|---|---|---|
| Every 100 ms, with the producer opened at the first result | 155, 79, 77 | 333, 220, 218 | 778, 645, 666 | 374, 315, 317 |
| The same, every 50 ms | 111, 123, 104 | 353, 294, 284 | 829, 829, 819 | 348, 379, 333 |
| A later build, every 100 ms, with the producer opened beside the join | 129, 64, 67 | 300, 192, 205 | 707, 614, 676 | 323, 282, 287 |
| The same, every 67 ms (chosen) | 70, 66, 69 | 174, 169, 172 | 604, 584, 599 | 241, 233, 243 |
| That build with no kills, every 100 ms | 58, 63, 75 | 187, 189, 207 | 563, 573, 676 | 274, 276, 312 |
| The same, every 67 ms | 65, 61, 76 | 163, 155, 177 | 538, 364, 599 | 238, 236, 243 |

At 67 ms, the first pass adds 103 ms to the p99, which meets the goal, and each pass adds 67 ms to the p50. That pace costs brokers about a tenth more processor time than 100 ms. On the earlier build, 50 ms made even plain deliveries slower, probably because the machine was then short of processors.

**Three passes missed the goal.** They added about 175 ms each, since many seconds had a pause of 300 ms or more. A newcomer's late producer was suspected, and then the wait for vouchers. Both guesses were wrong.

Timing each step of each commit showed that vouchers took 7 ms at p99, and that one batch in a thousand waited about 500 ms before it asked for any. A commit that waits for vouchers sets an alarm of a second, for overtaking. That stayed set, and the next results took any alarm to mean that they were due soon. They now set their own (`TestResultsNeverWaitLongerThanTheirPace`), and the longest such wait in a run fell from 595 to 113 ms.

In three runs of 23 s since, on two later builds, the plain p99 was 84, 72 and 58 ms, and that after three passes 440, 440 and 399. So each pass adds 119, 123 and 114 ms, which is just at the goal. In seconds with no kill it adds about 85. The rest is takeovers of 450 ms, which in four groups together reach about one payment in a hundred.
