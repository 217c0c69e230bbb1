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
