# How followers time the leader

## The problem

A dead, frozen, censoring or slow leader must go within 500 ms (5 s if only slow), and yet no client, relay or f brokers may force out an
honest one: not across sites, and not on two starved cores. With f liars complaining all the time, one honest false alarm is enough.

## What is timed

1. **A timer for every request and bundle**, as BFT-SMaRt has. Rejected on paper: the work grows with load, and under a flood the leader's queue
   and a follower's hold different things, so the follower times what the leader dropped.
2. **Time since the last block.** Misses a leader that decides fast and censors.
3. **One sample of what is due at a time**, at most 20 a second. Chosen. The cost is fixed, and the same waits measure slowness.

The design forwards evidence at the first timeout. That is enough against censorship, but not for measuring slowness: a client that sends its
requests only to followers would make every sample last one timeout, and an honest leader look slow. So the evidence goes to the leader when
the sample starts. That is 120 small frames a second at the leader, whose signatures it has mostly checked already.

## Limits

A fixed timeout cannot serve both one site, where a request is decided in 9 ms, and four, where it takes 125. Limits could follow the
leader's own past delays, but a slow leader would then set its own limit. They follow pings instead, which go through the same connections and loops
as votes and carry the sender's sync time.

To check the factor of two in the slowness limit, I logged each window of an honest leader on real processes at 50,000 events/s, on a machine with a load
average above 230. The mean wait over the explained wait was 0.59 at the median, 1.21 at p90 and 3.31 at p99 (279 windows). So single windows do
pass 2, and a complaint needs a lead of four. That run had no leader change, and nor had the demo on two cores at a load average of 450.

The price is that timeouts stretch with load: in that run from 160 ms (p10) to 393 (median) and 776 (p99). In another at a load average of 45, a frozen leader
cost 448 ms without acknowledgements and a killed one 278. At a load average of 71 a freeze cost 551 ms, over the target.
Silence had been given the whole timeout, though a live leader pings whatever else it waits for. With a third of the adaptive part it cost 234 ms at a load average of
about 115 (one run, 5,000 events/s), and fell from 521 to 348 ms across simulated sites. On an overloaded machine the 500 ms is still not assured.

A leader that held each block for 60 ms
took about 4 s to replace at a load average of 68, against 1.6 s in simulation.

## What went wrong first

- **An idle cluster went through five leaders in ten simulated seconds.** A follower timed "block time reaches T". The leader's block crossed that
  evidence with a time just below T, and the rest was too small a step to be worth a block. A later time now counts as met when it is less than one step away.
- **A new cluster deposed its first leader** on real processes. The last broker to notice that all had answered saw 2f+1 voting, and waited for them to
  order its rejoin, while they waited for it to lead.
- **The censoring liar was replaced in 15 ms,** which looked like success. The honest broker inside it had seen its own signature on the edited block, and resigned.
  With that hidden from it, two censors in a row last 0.55 s.
