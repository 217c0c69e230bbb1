# A producer that waits must cost the cluster nothing

## The problem

A producer whose relay was silent sent an ordered ping, to learn whether the cluster or the relay was at fault
([bad-relay-or-stalled-cluster.md](bad-relay-or-stalled-cluster.md)). The client sends a request again every second, and signs a new one at its deadline.
Producers away from their own standalone relay also ordered a description of the cluster every 5 s. All of that shares a queue with commits.

On the simulated host, 5,000 producers with 30 ms round trips waited 15 s for a quorum
(`go test ./internal/producer -run WaitForAQuorum -v -crowd 5000`):

| | Signed requests sent to brokers | Unsigned queries | Moves | Normal after |
|---|---|---|---|---|
| Ordered pings | 525,000 | 0 | 0 | 0.4 s |
| One query that waits | 0 | 35,000, one to each broker | 0 | 0.5 s |

Computing took no time in that run, so it shows the load and not the slow recovery that the load caused on real machines.

## Options

1. **Poll the brokers' heights.** Every producer polls for as long as the stall lasts, and an idle cluster makes too few blocks to answer in time. Rejected on paper.
2. **Wait for the next block.** One call, but a frozen relay that carried all the traffic leaves the cluster idle. Rejected on paper.
3. **Wait until the relay's bundles are executed.** A relay that gives each broker another bundle under one number is never executed, and would hold its guests. Rejected on paper.
4. **Answer at once if none of the relay's bundles wait, and otherwise at the next block.** Chosen. When brokers always answered at once, 70 producers moved 280 times in the stall.

The answer also lists the relays and gives the brokers' delay, which replaces the ordered description and its timing. A producer waits for 2f+1 answers, so that
liars and one restarted broker cannot move it. Silent liars and one broken link would then hold it for ever, so f+1 are enough after a second.

## What I got wrong

- The ordered ping had been slow whenever anything was, which hid a weakness. In a starved client the brokers' small answers overtake the relay's results. At 40,000
  events/s on 12 busy cores, producers left healthy relays 172 times, against 45 with pings. A producer now allows its own member's relay three times its worst recent
  result, and the next such run had no move for silence. The machine's other load varied between those runs.
- The relay's last chance was twice the time that the query took, up to 5 s. After an outage that was always 5 s, and the simulator's worst recovery in 200 seeds went
  from 2.5 to 7 s. With a bound of 1 s it is 2.9 s.

## What stayed

Spacing batches by half of how overdue they are had no test. Without it, 70 producers signed 10,486 batches in the stall. With it, each signs about ten.

A hostile relay can still ask its guests for 250 ms between small batches. A guest's patience now grows by at most an eighth and 25 ms with each result, its last
chance is at most 1 s, and the review every 5 s finds a relay that answers ever more slowly.
