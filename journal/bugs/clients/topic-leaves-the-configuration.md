# A holder crashed when its topic left the configuration

**How it showed.** A Kafka gateway was cut off while its consumers' topic was deleted and forgotten, or given up by a recovery. It then exited with a nil dereference.

**Cause.** A `Holder` kept its lanes by their topic's present name. If the client learned the new configuration before the end of its session, that name was empty. A worker's `Loss`, `Commit` and `Batch` took their names in the same way.

**Fix.** A session takes its topics' names once, when it begins. If the client's configuration lacks one, it asks for the present one first.

Every other look-up of a topic in the clients, the gateway and the commands was then read for the same belief. These could meet a topic that had gone between two reads of the configuration:

| Place | What followed | Now |
|---|---|---|
| The gateway's catalog | A count of 0 lanes, by which `followKeys` divided | It keeps the count that was described |
| `lane.Forebears`, for a Kafka producer's retry | A division by zero | Such a topic has no counts |
| A worker with `Until` | A nil dereference | `ErrNotFound` |
| `DescribeGroup` | Rows with no topic | It reads the configuration once |
| A read of a lane that may be new | An error about a topic with no name | It names the topic |

**Cost.** One more request before the first session of a worker whose cluster file is older than its group's topic.

**Tests.** `TestALaneKeepsItsTopicsNameOnceThatIsNoLongerListed` and `TestKeysAreStillPlacedInATopicThatHasGoneSinceItWasDescribed`. `TestAWorkerWithAnOldClusterFileNamesItsGroupsNewTopic` guards the wait. The last three rows have no test, since nothing outside a call can choose that moment.

**Found by** two models that tested groups and the gateway.
