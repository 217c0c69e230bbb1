# A client that only produces hangs up on most voters

## The problem

Every client kept a connection to every voter. With a limit of 20,000 open files, a voter admits 16,672 callers, so at [full size](full-size.md) some of 20,000 producers never began.

Healthy workers also lost 64 lanes. A full voter made room by closing the newest connection of the member that had most, whatever it carried, and refused that member's next caller. So a worker's heartbeats were cut, and could not come back. I found this by reading, and a test on a server with 128 files shows it. The run's logs only agree with it: they have the refusals, and a session that ended in silence.

A voter now closes a member's producers' connections first, and admits its workers in their place.

## Options

A producer uses voters to open and renew its session, to hear of changes, and to tell a bad relay from a stalled cluster.

| Option | Verdict |
|---|---|
| Pass all requests through the relay | Results prove themselves, but the brokers' clocks, their list of relays and the absence of a later key do not. Each would need a new signed statement. Not built |
| **Stay connected to f+1 voters, chosen at random** | Chosen in the end. It moves the limit only from 16,000 producers to 39,000 |
| Hang up on all, and be woken by the relay | Built first. The relay could hide a change of keys until the next renewal, 155 s at most, which weakened a promise |

The client hangs up after 1.5 s without a question, if all its users are producers at their own member's standalone relays. Guests stay, since another member's relay must not decide what they hear. So do writers of private topics, since a former reader could read what they encrypt before they hear of its going.

Any one of the f+1 that names a later configuration has the client dial the rest at once. So a change has a whole crowd connect for a few seconds. All the runs below were of the first design, and this one has not run at scale.

Renewals are spread by the session's number. For 20,000 producers they cost each voter about 130 handshakes a second.

## What I got wrong

The first build dialled the voters whenever a result was late. On a full machine of 32 cores, with 3,000 producers at 60,000 events/s, handshakes then took 31% of the clients' time, against 13% for the start alone. The build before had a median of 750 ms there, and this one collapsed, though it also had four cores stolen and not one.

Now a relay gives each producer past its 32nd a turn, 5 ms after the last, and up to 10 s. Until then the producer leaves the voters alone. In a stall its relay tells it to wait, and if the relay is silent it tries the sibling, for one handshake in place of seven. A client that did ask stays connected for a minute.

At full size, all 20,000 then began and no lane was lost, but the cluster fell behind at 348,000 events/s. Its relays' machines were full, and they called themselves slow. Every producer then sent a scout to another relay each second, and handshakes took 43% of the relays' time. Now only a relay's first 32 producers hear that it is slow, and the rest move up as those leave. A relay hands on at most 64 for each report, and a dead relay's crowd goes to its sibling without the voters.

## The pace

With 20,000 producers that send 20 events a second each at random, a pace of P leaves about P + e^(-20P)/20 seconds between one's batches. A p99 of 100 ms leaves about 40 for the pace, and so needs some 300,000 batches a second.

I ran all 20,000 on the simulated host, with the budget that three stores give, 21 relays and free processors. [The budget's growth](many-producers.md) reached 290,000 batches a second within 2.5 s, and acknowledgements then took 51 ms at the median and 101 to 112 at p99. So the default settings ask for enough. By that overloaded run, each batch costs about 170 µs at its producer, 70 at its relay and 20 at a store of each member, and by the simulation 2.8 in a voter's execution. That is 50 cores of producers, 20 of relays, and most of one core for execution.

That run showed one fault. A relay spaced 1,900 newcomers 670 ms apart, and took anyone who had been quiet for 600 ms for new. A pause that the relay itself asked for no longer counts. The p99 from 1.6 to 2.4 s fell from 390 to 510 ms to about 170.

## When the machines are full

One of a crowd now leaves as long between batches as they lately wait in queues, less 20 ms. That needs no word from any server. On the simulated host, 800 producers sent 40 events a second each to four relays of one core, which suddenly slowed. These are single runs, with how far the 99th producer in a hundred was behind after each second, in ms.

| The relays are so many times slower | Without | With |
|---|---|---|
| 5 | 300, 1,275, 1,750, 2,025, 2,175, 950, and 1,518 moves | 300, 200, 175, 200, 250, 125, and 54 moves |
| 10 | No results for two seconds, and about 50 from the fourth | The same, and then 200 to 275 |
| 20 | Over 1% had no result in six seconds | The same |

The rule needs results, so it does nothing for a relay that gives none. In the last two rows most producers recovered, probably at the brokers' own relays, whose processors were free. I did not trace those that stayed. I also left [the relay's own rule](many-producers.md) in place, since it acts only at longer paces than these runs had.

**One machine cannot carry 3,000 producers at 60,000 events/s, before or after.** In one pair, with three cores stolen from each and without this last rule, the medians were 3.5 s before and 2.5 s after, and neither drained. Handshakes took 6.6% and 12.6% of the clients' time, and the new build ended with more events not yet committed.

At full size, with twelve stores a member and 84 cores stolen, 20,000 producers then carried 401,000 events/s at a median of 105 ms and a p99 of 212, and lost no lane. So the goal of 100 is missed. The run also failed, since some producers were refused when the cluster did not answer in time. I did not trace that.
