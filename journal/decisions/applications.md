# A member's applications share its part

## The problem

A relay kept one queue for each member, held all of that member's connections when the queue was full, and split its grant by connection. So one program that flooded delayed its member's others, and gained by opening more producers. Revoking it was the only brake.

## The design

An application is the host's producers whose certificates have one name. A gateway's user has its own profile, so the gateway needed no change. Another member could make up any number of names, so guests stay one application for each member. While only one application sends and it has no cap, its batches pass as before.

- Each has its own line and its own valve. The grant is split among applications, and then among each one's producers.
- One that has under an even share of the stream may take that 128 KiB past its grant, so it never waits for a flood's results. It was 256 KiB at first, which [delayed other members](../bugs/brokers/site-return-with-applications.md).
- The others wait while a bundle's worth is queued, or while over f brokers' connections have bytes unsent. That keeps the queue out of the kernel's buffers, where nothing can pass it.
- One with few producers keeps a short pace beside another's crowd. None may send more batches than its member's whole budget.

No rule here follows a delay, so other members cannot use one to slow an application.

## Figures

A steady application sent 512 bytes every 3 ms, beside a flood of its own member's. Times are its median and p99 in ms, until the result. The simulator had four brokers, and one seed.

| Simulated shortage, and the flood's producers | Quiet | Before | Now | Another member's, now | The flood's MiB/s, before and now |
|---|---|---|---|---|---|
| The relay's link of 60 MiB/s, far brokers, 1 | 183, 238 | 306, 413 | 195, 249 | 180, 235 | 11.4, 11.1 |
| The same, 32 | 183, 238 | 384, 492 | 176, 217 | 183, 236 | 11.7, 11.1 |
| That link, near brokers, 1 | 30, 50 | 29, 51 | 46, 64 | 29, 52 | 14.8, 14.8 |
| The same, 32 | 30, 50 | 111, 154 | 49, 73 | 28, 50 | 14.4, 14.5 |
| Brokers' processors, 1 | 55, 85 | 91, 277 | 126, 167 | 77, 123 | 14.6, 18.8 |
| The same, 32 | 55, 80 | 193, 266 | 144, 202 | 77, 132 | 11.3, 13.6 |
| The budget of signatures, 300 | 206, 260 | 835, 1,355 | 197, 257 | | |

Two medians got worse. In the third row the steady producer had probably left for another relay before, which was not checked.

On real processes, four brokers and the clients shared three cores, which the flood filled. Each cell has three runs, made alternately. The quiet median was 10 to 20 ms.

| The flood's producers | Median, before | Median, now | p99, before | p99, now | Another member's median, now | The flood's MiB/s, before and now |
|---|---|---|---|---|---|---|
| 8 | 213, 179, 191 | 126, 116, 131 | 389, 357, 424 | 298, 266, 242 | 89, 84, 98 | 45 to 54, and 51 to 63 |
| 200 | 348, 776, 664 | 146, 135, 169 | 968, 2,391, 2,004 | 266, 323, 340 | 134, 109, 130 | 45 to 53, and 33 to 46 |

The goal was a wait at most a quarter longer. It is met across sites and beside a crowd. It is missed on a slow link between near machines, where one full bundle takes 17 ms to send. It is far missed when the flood fills brokers' processors, since every member then waits in their queue, and a stream's bundles cannot pass each other. A cap meets it there: with the flood held to 4 MiB/s, the steady application had 11 and 35 ms, against 10 and 23 when quiet.

## What lost

- **Keeping a fifth of the grant free.** Grants follow the rate, so across sites the flood fell from 11 to 6 MiB/s.
- **Holding the flood to a part of the grant while brokers say that bundles are late** (cad82b52). With an eighth, the real median was 75 ms beside another member's 61. But far brokers always said so, and the flood fell to 0.8 MiB/s. With a half it fell to 2.8.
- **Looking at the links once a millisecond, whatever was sent meanwhile.** The whole grant went out after each look, and the near median was 94 ms.
- **A short pace alone, beside a crowd.** The crowd overspent its member's signatures before brokers had set a pace, and they held the whole stream for seconds. The median stayed at 803 ms.

## Caps

**Caps were a feature, and were taken out before any release.** Their code is in 44bb24ce.

`caps` in a relay's or broker's settings gives an application a bucket of bytes, which outlives its connections. Its grant is cut to about a trip's worth, so its backlog stays in its producers' buffers, and the relay tells them to wait. The cap is for each relay. One in the certificate would have reached every relay, but released builds refuse an unknown unit, and a change would need a new certificate and a revocation.

The relay also tells each producer its part of the cap. The producer then takes no wait at home for a slow relay, and keeps to that part at other members' relays. There it does not count a wait for credit against the relay, so a hostile one can hold it to a batch for each trip.

The simulator's random runs have several applications at a relay, but no caps. The tests in `internal/relay/applications_test.go` play those.
