# A worker's memory, with many lanes of large events

With 400 events of 1 MiB in 512 lanes and a blocked pipe, `consume --group` reached 1,099 MB here, and 1,990 MB in the report that led to this. The fetcher
was bounded: 64 MiB, and 64 loans for events above a lane's share. But a loan came back as soon as the event was *taken*, and the worker took one for every lane at once.
The command then formatted every waiting batch before it waited for the pipe.

| Option | Result |
|---|---|
| Keep the loan until the consumer comes back for more | Not built. It bounds every consumer, but streams that nobody pulls, such as paused Kafka partitions, would keep all the loans and stop large events on the rest |
| One budget of bytes in hand | Not built. A few stuck lanes with large events would then stop small events too |
| **At most 32 lanes hold more than their share; the rest leave theirs with the fetcher** | 162 MB. Draining the 400 events took 1.7 s against 1.4 s, once each on a busy machine |

Small events never wait for a slot. The price is that 32 handlers stuck on large events hold up the other large events of that worker, until the stall
rules move the lanes. Some such price is inherent in any bound.

One case nearly starved: a lane that has reached `Until` took its next large event, and kept a slot for good. It now drops what it took, and has a test.

Streams that a program pulls itself still hold up to one event for each lane. That program decides how many lanes it opens.
