# A recovery that may have lost votes leaves the cluster closed

## The problem

A recovery from a backup [undid the bans, removals and pauses](../bugs/recovery/lost-bans-and-pauses.md) of the lost blocks. A banned member appended 0.4 s after `recover apply` returned. No remaining disk says which votes were lost, so the cluster can only wait for the members. [Retention already did](../bugs/archives/recovery-unlists-archive.md).

## The choice

The opening's flag that paused retention now closes the cluster, and one vote, `cluster reopen`, ends both. The closure follows from the era and the configuration alone, so stores and archivers can tell it too, and no snapshot changes. A plan that could lose no block even with f liars does not set the flag.

| Who | While it is closed | Why |
|---|---|---|
| A producer that was left running | It learns whether it lost anything. Its batch is then skipped, and it asks until the vote, as it does on short disks | Its sequence stays unused, so nothing is lost or doubled |
| A new producer, or a gateway's | It is refused | Brokers store a batch before they skip it, and it would be in the clear, or under a removed reader's key |
| A worker | Its joins are refused, and it warns once and tries on | A recovery ends every session, so no commit or result can follow |
| A reader, at a broker or a store | It is sent no event, from disk or from an archive. One that has begun waits, and a new one is refused | |
| Proofs, ledgers and backups | They are refused | They hold events or commits |
| Offsets, hashes and descriptions | They are given | A client that was left running needs them to find out what was lost, and would otherwise stop after 10 s. All that is kept is from before the lost vote |
| A voter's admin | It reads, and writes nothing | It must see what was kept, and its broker has those bytes anyway |
| An archiver | It copies, and deletes nothing | Only a member with a broker has one, and it reads that broker |
| Relays, votes, revocations, keys and requests to pause | They go on | A relay carries only batches that wait, and the rest is what members must repeat |

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| One vote for clients and another for retention | Both say that every lost vote has been repeated. A closed cluster's disks do not fill, so nobody needs retention first, and a second vote is easily forgotten |
| Serve admins in full | A banned member has admins, and could append with them |
| Have a quorum sign the repeated votes with the plan | Signers cannot see what was kept until the cluster runs, and revocations and pauses are no votes |
| Refuse connections in the handshake | Clients take that for a ban, and stop |
| Refuse with the code for limits | A new worker and the gateway take that as final |

The first version failed any fetcher that had not yet subscribed. That would have ended a read which began just before the outage, so fetchers now wait, and only the start of `Read` refuses.

## What it costs

Nearly every recovery keeps clients waiting for one more vote. A gateway logs only timeouts meanwhile, and its clients retry. A quorum can still reopen without repeating anything, and nothing can tell. A voter's admin key whose revocation was lost can read until that is repeated.

## Tests

The simulator checks `closed-stands-still` in every block, and the audit tries a producer before it reopens. Tests that recover now reopen too, since a closed cluster would pass any that expects a refusal. Three that read in the middle of a recovery do so as an admin. `archive-awaited-after-recovery` appended while retention was paused, which is now refused, so it appends after the vote.

## A second look

Someone who did not write it ran four brokers and two stores as processes, and lost a ban. The banned member then tried 28 commands: reads of plain, private and archived events, proofs, traces, ledgers, a backup, an archiver, workers, producers, Kafka clients with and without transactions, and the last release's program, which stops at the cluster file. Only its admin got an event. Its producer, reader and worker that were left running moved none. The cluster stayed closed through a second and a third recovery, and closed again when a reopening was lost. A standalone relay and a participant were not tried.

Two of the edited tests had become weaker. Each passed with a planted fault, and now fails with it.

| Test | Why it passed | What it does now |
|---|---|---|
| `archive-awaited-after-recovery`, with retention running while closed | The topic was under its size until the vote | The backup is over the size, and the group that holds it is deleted while the cluster is closed |
| `TestStoresFollowTheConfigurationThatARecoveryKept`, with a store that ignores a version of a number that it has | A store that is stuck closed refuses the revoked key too | The key must read before it is revoked |

No test ran a recovery that stays open, since the helpers reopen only if need be. `TestARecoveryThatLosesNothingNeitherClosesNorReopens` does. A recovery from over f lost disks always closes, even if it keeps every block, since f liars could have hidden one.
