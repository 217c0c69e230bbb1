# Kafka consumers in a group of several topics

## The problem

Subscribing to two topics failed in Java, Python, Node and goka. Under KIP-848, librdkafka got neither records nor an error.

## The design

A consumer's state machine already judged each lane by itself: what was sent, on which connection, and what may be committed. It now does that for each [strand](several-topics.md), so what was sent of one topic lets no commit of another pass. Only two rules join a lane's strands:

- The client is assigned all of them or none. If one must start again, it gives up the others too.
- The worker hands the lane back only once the client has let go of them all.

| Option | Verdict |
|---|---|
| A state machine for each topic | A client has one generation and one assignment, so they would have to be kept in step |
| Withhold only the strand that must start again | A program that joins two topics would have half of a lane |
| Serve a subset of the topics | The other topics' events would stall the lane, and no client would hear why |

The bound on a slow consumer's answers holds for each topic, so that the first in a fetch cannot starve the rest. It is a quarter of the wasted records divided by the number of topics. Without that division it would never shrink with four topics.

Under KIP-848 the gateway matches a pattern itself, at every heartbeat. A consumer whose pattern comes to match a new topic is refused, as it is under the classic protocol. To go on would be to leave out records that it asked for, in silence.

## Showing the reason

| Answer | What librdkafka 2.14 does under KIP-848 |
|---|---|
| `INCONSISTENT_GROUP_PROTOCOL`, `INVALID_GROUP_ID` | It retries in silence |
| `INVALID_REQUEST` with the reason | It shows "Broker: Invalid request" as a fatal error, without the reason. Its Go binding then hung in `Close`, in 5 programs of 5. This was our first choice |
| **`NOT_COORDINATOR`, and the reason in the next `FindCoordinator`** | **It gives the program the reason once, and asks again every 2 s.** So does 2.0.2 under the classic protocol |

If the client joins again without having asked for the reason, as it may behind a balancer, it gets the bare refusal. Java's classic consumer throws `InconsistentGroupProtocolException`, and no answer that it shows has room for a reason. Java's client for KIP-848 was not tried.

## The order across topics

A Kafka consumer gets a lane's topics in no order, as in Kafka, though Go workers of the same group get one. This is open, and `TestAKafkaConsumerGetsALanesTopicsInTheOrderOfTheirBlocks` is marked.

Two fixes were tried, in the commit d6cca001. With *answers*, an answer has only the run of a lane's topic that is next, which is enough for clients that hand on answers in turn. With *commits*, that run also waits until the other topics' earlier events are committed, which is enough for any client. Both pass the marked test. The table gives the lag after 30 s of made-up time, of 3,000 events that came evenly in two topics and eight lanes.

| The program | No order | Answers | Commits |
|---|---|---|---|
| Is quick, and commits after each poll | 2 | 2 | 2 |
| Is quick, and commits every 5 s, as Java does by default | 0 | 0 | 2,890 |
| Takes 300 ms a poll | 5, with 645 out of order | 1,392 | 1,392 |
| Takes 1.2 s a poll | 84, with 1,261 out of order | 2,550 | 2,550 |

So the programs that see the disorder are just those that the order starves. No better gateway could serve them. An answer lists each partition's records once, so with two topics a lane can change topic at most twice in a poll. These lanes changed six times a second.

Neither was kept. Released documents tell Kafka programs to expect no order, and any program that subscribes to two topics needs such a group, so the gateway cannot tell which want one. Each would fall behind without bound, and hold back retention. It takes a way for a group to ask for the order, which is a new setting.
