# Payloads travel beside agreement, through relays

## The problem

400,000 events of 1 KB a second is 410 MB/s into each of seven brokers. Systems that order payloads through a leader
were measured on one 32-core machine at 17,000 (BFT-SMaRt), 42,500 (SmartBFT) and 47,000 to 58,000 (Fabric-X) events/s.

## Options, from a probe that does only TLS, one hash an event and a synced write

| Who sends the seven copies | Events/s | Time until five have synced |
|---|---|---|
| The 7 brokers | 200,000 | p99 under 8 ms |
| The 7 brokers, 3 runs | 402,000 | three fall behind: p99 0.3 s to over 1 s |
| 14 relays of 2 cores, 3 runs | 406,000 | p99 4 to 7 ms on most, 42 ms on the worst |
| 14 relays | 602,000 | p99 5 to 45 ms, 88 ms on the worst |
| 14 relays | 805,000 | all fall behind |

A machine sends 200 to 700 MB/s, and a broker must also feed workers. So relays fan out, and brokers only take in.

| What is signed | Cost at 400,000 events/s |
|---|---|
| Each event | 11 to 52 µs a check: 4 to 20 cores of each broker |
| Each lane's batch | A lane gets under one event a millisecond, so nearly the same |
| A batch that spans lanes (chosen) | 40,000 checks a second for 210 producers at 5 ms, and one SHA-256 an event (0.6 to 0.9 µs; BLAKE3 took 1.3) |

| How bundles are written | 2 MB writes with sync |
|---|---|
| Buffered | 300 to 380 MB/s: too slow |
| Direct (chosen) | 1,600 to 1,940 MB/s |

## Simpler designs that broke on paper

- *Bundles authenticated only by their connection.* A liar reports a forgery under an honest relay's next number, brokers
  pull it, and the one hash that each may report for that number is spent. So the relay signs each bundle.
- *Unordered bundles dropped by retention.* A liar holds back its report until honest brokers have dropped a bundle, then has
  it ordered, and execution waits for ever. So a bundle stays until its number is taken or its stream closes.
- *A refused batch's sequence used again.* The relay submits the old batch after all, and the new one gets its success. So a
  refusal ends the session, and a result names the batch's hash.
- *A broker pulls an ordered bundle at once.* The two slowest brokers nearly always have it in transit from the relay, and
  would fetch everything twice just when they are short of network. They wait 10 ms if the relay is connected and has not
  passed that number.
