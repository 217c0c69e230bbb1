# Unknown groups, users and consoles in the Kafka gateway

A trial as a bank would run it stopped at three things that Kafka programs take for granted. Nothing here was timed.

## An unknown `group.id`

| Option | Verdict |
|---|---|
| Coordinate such groups in the gateway's memory | No. It is a second coordinator, and it would acknowledge commits that a restart forgets |
| Let the role `worker` make own groups | It changes execution, and any worker could use up its member's eight |
| Make the member's own group, if the profile has the role `admin` | Chosen. Commits, handoffs and several gateways work as in any group |

A join does not carry `auto.offset.reset`, and a group's start is fixed when it is made. Answering "no offset" and following the client would turn its first commit into a skip, of which only 16,384 events are allowed. So the gateway's flag chooses, and its default skips nothing.

The price is that a mistyped id is no longer refused where the profile is an admin's. Consumers that outlive a group which was deleted by vote would at once make another and handle everything again, so the gateway refuses the names that it has seen. It keeps no files, and so forgets them at a restart.

`FindCoordinator` cannot tell a subscriber from a program that assigns itself partitions, so it now succeeds. Its answer was the only one with room for a reason, which is therefore only in the gateway's log.

`kcat -C -o stored` with librdkafka 2.0.2 aborts on an assertion of its own when it commits. It does so with a group that exists too, so the test uses `assign` from Python.

## Users

The gateway could have kept one profile and a list of rights for each user. That would be a second set of rules beside the certificates', and brokers would see one name for everyone. So each user has its own clients, catalog, appender and consumers, and brokers judge it as any other program. Memory, connections and metrics are shared. A connection changes to its user's `Gateway` before its two goroutines start, and waits in the lobby until then, so that strangers take no client's place.

Only PLAIN is offered. Every client has it, and off loopback it is always inside TLS. SCRAM would keep passwords out of the file, but the keys that they guard must be readable by the same process anyway.

## Consoles

Consoles also ask for a broker's settings, log folders, ACLs, quotas, reassignments and groups' states. Each gets the answer that is true of a gateway, which is mostly that there are none. Sharing a topic's size among its partitions would fill a column with invented figures, so the folder is empty. Making topics and deleting other groups take a vote, which Kafka's requests cannot wait for.
