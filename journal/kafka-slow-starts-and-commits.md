# Two Kafka habits that did not fit

## sarama asks about one lane at a time

A sarama consumer took 27 s, on a busy machine, to get an event from each of 512 lanes. For each lane it asks for the committed offset, the end and the start, and each question was an
ordered request to the cluster.

I first planned to share an answer among the requests that had queued up behind it. sarama's source shows that none do: it holds a lock for each round trip, also for a fetch that
waits 500 ms. Serving any recent answer would be wrong, since an end must cover what was acknowledged before the question, and sarama treats a committed offset beyond the end as out of
range. So an answer is shared only by questions that are all different and come within 2 ms of the last answer, which leaves a client no time to append in between. Meanwhile its
fetches do not wait. Committed offsets come from the consumer's own worker. The start now takes 0.27 s.

## Consumers commit every 5 s

That is the default stall age too. The gateway cannot commit for a client, and no request makes a client commit sooner. In the group's model, a member that committed everything every
5.2 s lost 67 lanes in two minutes and was held back. I could not make a real librdkafka consumer lose any in 50 s, at 5 s or at 5.1 s.

Letting a worker declare a longer period would let a hostile one do so too, and a longer default would slow every takeover. Instead a lane is taken at the second review that finds it
past its limit. That costs half a second, and the tests of attacks pass unchanged.

It was tried again under the third rules, with kcat and franz-go at their defaults, each beside three other members' Go workers on 64 busy lanes for 40 s. The oldest event reached 4.87 s, and
there was no move for stalling, no penalty and no late group in `status`. The margin is thin, so the example commits every second.

## kafka-go commits after every event

Its default consumer waits for each commit, so it handled 116 events/s on an idle local cluster, and fewer with any distance. It sends one commit at a time, so there is nothing to gather.

| Option | Verdict |
|---|---|
| **Tell users to set `CommitInterval`** | Chosen, although the default stays too slow to keep busy lanes |
| Commit all that was served, ahead of the client | It would skip events after a crash |
| Answer every client's commits early | Java's `commitSync` would stop meaning what it says |
| Answer early only to kafka-go's default client id, amid a backlog, and at most 64 events ahead | Built in `e809c6e`, and removed. 3,000 events took 0.94 s, against 116 a second |

The early answer went because a killed gateway, or a lane that was taken, lost commits that the client had been told were saved. Nothing that is confirmed may be lost, whatever it gains.
It also made a commit's meaning depend on the client's name, so giving a consumer an id would have changed its guarantees. `CommitInterval` makes the same trade in the client, where the program's author chooses it.
