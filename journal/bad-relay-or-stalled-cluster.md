# How a producer tells a bad relay from a stalled cluster

## The problem

A producer whose batch is late must leave a frozen or censoring relay within about 250 ms. But during a leader change every
batch is late, and if all 210 producers resend through other relays, each broker gets the whole backlog twice just as it recovers.

## Options (on paper)

1. **A fixed timeout.** Either slower than a leader change, or a storm.
2. **Ask the relay.** A hostile one says "stalled" for ever.
3. **Poll brokers' heights.** Needs two samples, and an idle cluster makes only a few blocks a second, so it cannot answer in time
   when the frozen relay carried all the traffic.
4. **Send a no-op request straight to the brokers.** It is answered only when ordering and execution both work. If it comes back and
   the batch still does not, the relay is at fault. Chosen.

An overloaded cluster answers requests but not batches, which looks like a bad relay. I first doubled the producer's patience at each move,
which was not enough: [near-the-links-limit.md](near-the-links-limit.md) has what replaced it. Blame attaches to the relay's member, since a hostile member can open new streams at will.
