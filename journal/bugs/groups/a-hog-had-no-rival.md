# One member's voted group could take the brokers' links

**Found by** a model that tested [the exemption of backlogs](../../decisions/serving-a-backlog.md) on real processes. No release has it.

**How it showed.** Four brokers could each send 20 MB/s to workers. One member had a voted group with 250 MB uncommitted, appended 10,000 events of 20 bytes a second to its topic, and ran 64 workers that joined, committed nothing, left and joined again. The settlement group handled 693 of its 1,000 events a second, at a p99 of 9 s and rising. At `501efc81` its p99 was 0.18 s.

**Cause.** A group with no rival is sent what it needs without limit. A rival was weighed by counts of events, so tiny ones outweighed it, and a group that had been made late was no rival at all. And events were needed anew by each worker that joined.

**Fix.** A group whose lanes only f members have gives way to any other voted group that has workers. Any group gives way to one of more members that is mostly on time, whatever their sizes. A member is sent an event free three times at most, through all of its workers.

**Tests.** `TestNoFMembersCanRidALateGroupOfItsRival` and `TestWorkersThatJoinAgainAndAgainAreNotSentABacklogFreeEachTime`.

**Cost.** A large late group now yields to a small one of over f members that is on time. A feed remembers 80 bytes or so for each uncommitted lane that a member's workers have left.

## What is still open

These are the settlement group's typical p99 in seconds, in single runs of that attack.

| Build | On two cores | On four |
|---|---|---|
| `501efc81` | 0.18 | 4.8 |
| With the exemption | 9.2, 5.9 | Not run |
| With the fix | 0.49, 0.53 | 2.7 |

So the attack still works where processors are ample, as it did before the exemption. The leeway grows for as long as new events are executed promptly, and does not see a link that only consumers use. On two cores it was the processors that held it down. Plain readers do the same, as the marked `TestOldEventsLeaveAnOwnerOnTimeItsPartOfTheLinkToConsumers` shows. The leeway should also give way when events queue for on-time owners of over f members. That was not tried.
