# Unknown groups, users and consoles in the Kafka gateway

A trial as a bank would run it stopped at three things that Kafka programs take for granted. Nothing here was timed.

## An unknown `group.id`

| Option | Verdict |
|---|---|
| Coordinate such groups in the gateway's memory | No. It is a second coordinator, and it would acknowledge commits that a restart forgets |
| Let the role `worker` make own groups | It changes execution, and any worker could use up its member's eight |
| Make the member's own group, if the profile has the role `admin` | Chosen. Commits, handoffs and several gateways work as in any group |

A join does not carry `auto.offset.reset`, and a group's start is fixed when it is made. Answering "no offset" and following the client would turn its first commit into a skip, of which only 16,384 events are allowed. So the gateway's flag chooses.

The price is that a mistyped id is no longer refused where the profile is an admin's. Consumers that outlive a group which was deleted by vote would at once make another and handle everything again, so the gateway refuses the names that it has seen. It keeps no files, and so forgets them at a restart.

`FindCoordinator` cannot tell a subscriber from a program that assigns itself partitions, so it now succeeds. Its answer was the only one with room for a reason, which is therefore only in the gateway's log.

`kcat -C -o stored` with librdkafka 2.0.2 aborts on an assertion of its own when it commits. It does so with a group that exists too, so the test uses `assign` from Python.

### Making groups is off by default

A model that did not write the code subscribed Java's client as `setlement`, under an admin's profile. It was given all 10,000 payments that `settlement` had just settled, with no error. The group would also have kept one of the member's eight places. Retention does not wait for such a group, so that took no harm.

| Option | Verdict |
|---|---|
| Start at the end | Every new payment would still be handled twice |
| Refuse ids that resemble a group's, or topics that have a voted group | Both are guesses, and a program that falls back to its framework's id passes the first |
| Refuse every unknown id | It stops readers that choose their partitions, many of which need some id |
| **Serve those readers, and refuse subscribers** | Chosen, as `--unknown-groups assign`. A profile without the role `admin` already got just that |

## Users

The gateway could have kept one profile and a list of rights for each user. That would be a second set of rules beside the certificates', and brokers would see one name for everyone. So each user has its own clients, catalog, appender and consumers, and brokers judge it as any other program. Memory, connections and metrics are shared. A connection changes to its user's `Gateway` before its two goroutines start, and waits in the lobby until then, so that strangers take no client's place.

Only PLAIN is offered. Every client has it, and off loopback it is always inside TLS. SCRAM would keep passwords out of the file, but the keys that they guard must be readable by the same process anyway.

## Consoles

Consoles also ask for a broker's settings, log folders, ACLs, quotas, reassignments and groups' states. Each gets the answer that is true of a gateway, which is mostly that there are none. Sharing a topic's size among its partitions would fill a column with invented figures, so the folder is empty. Making topics and deleting other groups take a vote, which Kafka's requests cannot wait for.

### Other people's admin clients

Apache's `kafka-clients` 3.6.0 comes in conda-forge's `trino-server`. With it, the four tests of Java pass. It, confluent-kafka 2.14 and kafka-python 2.3.0 then made consoles' requests of a gateway on four broker processes, by SASL over TLS. Two faults showed that franz-go had let pass:

- Java's `describeClientQuotas` threw a `NullPointerException`, since the list of none was null.
- kafka-python could not list topics, or describe the cluster or a group. It asks for the authorized operations, and fails at the value that means "not given". The gateway now works them out from the profile.

No web console, no Java client of version 4, and none of kaf, kcl, kafkactl, kminion or kafka_exporter could be installed. Burrow was not run, since it takes offsets from the topic `__consumer_offsets`.
