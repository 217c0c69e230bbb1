# franz-go failed its first records when the gateway was killed

**How it showed.** In one run of `tallylab audit --with clocks,kafka --duration 15s --rate 1000 --from 4`, on a crowded machine, three gateway processes in turn acknowledged nothing in 18 s. franz-go then failed 2,401 records at a kill of the gateway, and its next record was stored. None of the failed ones had been acknowledged. [The check's record](../../promise-check.md#the-last-runs) has more.

**The 18 s.** No gateway was slow to start. Each printed `ready`, and none waited for its state's lock. The audit makes its clients as it starts the first gateway, so their first dial is refused, and franz-go asks for metadata again only after 5 s. A run with franz-go's log on shows both. The failed run has no such log, but its times fit four tries.

| Second | The try met |
|---|---|
| 4.6 | A gateway that was not listening yet |
| About 9.6 | The first kill, at 9.9, when one description of a group took up to 0.3 s |
| About 14.9 | An outage from 13.1 to 17.6, in which a new gateway cannot learn the topics, and then the second kill, at 17.8 |
| About 22.8 | The third kill. The records failed at 22.80 |

**Cause.** Until a broker has once answered it, franz-go takes the orderly end of a connection that has had no answer for missing TLS or SASL. If that happens twice, 5 s apart, it fails its records. The kernel ends a killed process's connections in order if it has read all that they sent, as a gateway has that is waiting for the cluster.

**Fix.** franz-go always retries after a reset. So the gateway sets `SO_LINGER` to 0 on each connection as it accepts it, which has even the kernel reset it, and takes that back after the first answer other than `ApiVersions`. It closes such a connection beneath TLS, which would otherwise announce an orderly end. A client that is refused for its certificate, its user, dialling too often or what it sent still gets an orderly end, so that it reports the mistake.

**An option that lost, on paper.** Answering at once with an error would shorten the time in which a kill does harm, but not remove it.

**Tests.** `TestNewFranzProducerLosesNoRecordToGatewaysThatEndBeforeTheirFirstAnswer` and `TestMistakenClientsConnectionEndsInOrder`. With a real gateway that was killed three times in an outage, the record failed at 4f05465 too, and is now stored.

**Cost.** Two system calls for each connection. A proxy that turns a reset into an orderly end brings the failure back, and only franz-go's `AlwaysRetryEOF` helps then.

**Found by** the audit, run by a model that did not write the code.
