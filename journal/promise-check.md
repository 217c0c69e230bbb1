# The check of the promises

[The audit](../docs/testing.md#the-audit) judges [the 177 promises](promises.md) on real processes: 15 wholly, 136 in part, and 26 not at all. [Its last runs](#the-last-runs) were all 33, of which one broke `fewest-moves`. The runs on full disks may stop where sends are held, before any disk is full. It plays one seed of each run at a light load, so a rare race can pass. No run of the audit cuts power: only the simulated disk and [a further checker](#a-further-checker) do that.

**A promise that one of [the known issues](../docs/known-issues.md) contradicts is broken,** whatever its row says below. The audit does not provoke those bugs, but [a second checker](#a-second-checker) provoked some.

## The last runs

### The whole check

A model that did not write the product ran all 33 runs at 8a5b2a5d, once each, with the default seeds and rates. **Of those, 32 held, and `closing` broke `fewest-moves`.** No check here or below found an event lost, doubled, changed or out of order, or any wrong answer. Each run had four of the 32 cores to itself, and the rest of this check had the others. The load average had a mean of 116 and reached 230, since each run has far more threads than cores.

| Run | Seed | Seconds | Result | Had nothing to judge |
|---|---|---|---|---|
| `keys` | 1 | 81 | held |  |
| `upgrade` | 2 | 40 | held | `no-quorum-no-write`, `only-liars-accused` |
| `recovery` | 3 | 53 | held | `only-liars-accused` |
| `kafka` | 4 | 65 | held | `only-liars-accused` |
| `outages` | 5 | 125 | held | `only-liars-accused` |
| `readers` | 6 | 79 | held | `only-liars-accused` |
| `commands` | 7 | 107 | held |  |
| `kcat` | 8 | 126 | held | `catch-up-first` |
| `voters` | 9 | 164 | held |  |
| `split` | 10 | 44 | held |  |
| `loss` | 11 | 78 | held | `only-liars-accused` |
| `retention` | 12 | 96 | held | `only-liars-accused` |
| `full-disks` | 13 | 62 | held |  |
| `stores` | 14 | 61 | held |  |
| `no-stores` | 15 | 62 | held |  |
| `siblings` | 16 | 78 | held |  |
| `backups` | 17 | 197 | held | `only-liars-accused` |
| `results` | 18 | 92 | held | `only-liars-accused` |
| `closing` | 19 | 91 | broke `fewest-moves` | `only-liars-accused` |
| `archives` | 20 | 116 | held | `only-liars-accused` |
| `sites` | 21 | 97 | held | `only-liars-accused` |
| `far-voters` | 22 | 208 | held |  |
| `members` | 23 | 105 | held | `catch-up-first` |
| `relays` | 24 | 115 | held | `no-quorum-no-write`, `only-liars-accused` |
| `return` | 25 | 97 | held |  |
| `recoveries` | 26 | 131 | held |  |
| `rot` | 27 | 65 | held | `no-quorum-no-write` |
| `gateway` | 28 | 72 | held | `only-liars-accused` |
| `buckets` | 29 | 71 | held | `only-liars-accused` |
| `bursts` | 30 | 19 | held | `only-liars-accused` |
| `spools` | 31 | 83 | held | `only-liars-accused` |
| `matching` | 32 | 61 | held | `only-liars-accused` |
| `transact` | 33 | 85 | held |  |

| Also tried | Result |
|---|---|
| Ten rounds of [the outside checker](#the-outside-checker), 92002 to 92012 but for 92008. They had two rolling upgrades from 00f8e015 under load, liars, power cuts, damaged batches, a forced ration, recoveries and crowds | All held, over 448,996 events |
| A recovery that closes the cluster, and three producers under one cap | Nothing was lost beyond what the recovery gave up. The cap of 200 KiB/s [was passed again](bugs/brokers/cap-passed-after-a-restart.md), at 242 and 249 |
| 1,845 transactions of Java, librdkafka and franz-go behind a faulty proxy, 470 of them across an upgrade | All were sound, but one of the two rounds left 249 events unsettled |
| The tests that open the six releases' stored folders | passed |
| The scripts of upgrades, with each of the six releases' programs | All 26 that apply passed |
| 76 directed cases of earlier bugs | 74 no longer show theirs. One meets the stated limit for 65,536 Kafka records. In one, librdkafka did not send the batches that the case needs, so it was not judged. It was in a second run, and held |
| 5,000 fresh seeds from 9500000 | Seven broke `lanes-on-time`, and two `progress` |
| All 56 fuzzers, on one core each for 30 s, or 90 s for `FuzzListener` | None failed |
| The 221 planted bugs | All still fit the code, and 193 were caught. Two stopped at seed 2055, which fails without them. Three could not be played. The other 23 were not run to an end |
| Seeds 1 to 300, and 16 runs of the tests' short audit | held |

**What was found.** All of it is open.

- **[Damage to old votes stopped a cluster](bugs/disks/old-votes-stop-the-cluster.md) (P50, P54),** in seed 9502741. The simulator's fault may be to blame.
- **[Late lanes get only a trickle](bugs/groups/sweep-trickles.md) (P46),** probably in all the other eight seeds, and in seed 2055.
- **[A program that is split between two gateways aborts every transaction](bugs/kafka/producer-split-between-gateways.md).** Four more rounds were played to trace the unsettled events. One showed it again, and all 3,439 transactions were sound.
- **[The audit demands lanes at once for a worker that is heard again](bugs/testing/worker-heard-again-is-short.md).** That broke `closing`, where the product did as the manual says.
- **[Five planted bugs cannot be judged](bugs/testing/five-planted-bugs-unjudged.md),** so `.ci/long` fails.

**What was not judged.** Every run had a light load, so nothing here speaks of speed or of real overload. Of the newest promises, P188 and P190 to P192 were exercised. P189 met only a forced ration, P196 only a small crowd, and P199 only its cap. P195's bounds were not timed, and P193, P194, P197, P198 and P200 were not tried as such on real processes. No recovery with a loss was played amid transactions. The rows that [the table](#each-promise) calls not exercised are still not judged by the audit.

### The fifteen other runs

A model that did not write the product ran the 15 runs that the check below had left out, at 5074838b, once each, with the default seeds and rates. **Eleven held, and four broke `fewest-moves`.** No check here found an event lost, doubled, changed or out of order, but a later run found one wrong answer, which is fixed. Each run had four cores, and kept most of them busy. Other work filled the rest of the machine, whose load average was about 100 to 200.

| Run | Seed | Seconds | Result | Had nothing to judge |
|---|---|---|---|---|
| `keys` | 1 | 101 | broke `fewest-moves` |  |
| `outages` | 5 | 149 | held | `only-liars-accused` |
| `commands` | 7 | 114 | held |  |
| `voters` | 9 | 204 | broke `fewest-moves` |  |
| `split` | 10 | 51 | held |  |
| `retention` | 12 | 98 | broke `fewest-moves` | `only-liars-accused` |
| `full-disks` | 13 | 92 | held |  |
| `closing` | 19 | 114 | held | `only-liars-accused` |
| `archives` | 20 | 114 | broke `fewest-moves` | `only-liars-accused` |
| `sites` | 21 | 76 | held | `only-liars-accused` |
| `members` | 23 | 96 | held | `catch-up-first` |
| `return` | 25 | 80 | held | `catch-up-first` |
| `rot` | 27 | 68 | held | `no-quorum-no-write` |
| `buckets` | 29 | 60 | held | `only-liars-accused` |
| `bursts` | 30 | 21 | held | `only-liars-accused` |

Two were run again after fixes. At ac7bc1ea `keys` held, and `archives` broke `progress`. At eba79144 `archives` held.

| Also tried | Commit | Result |
|---|---|---|
| 76 directed cases of earlier bugs, on real processes | 5074838b | 74 no longer show theirs. One meets the stated limit of 35 bytes for 65,536 Kafka records. The gateway's memory with 64 consumers could not be judged on two cores, and held on six at 4863b7c9 |
| 1,200 fresh seeds from 9400000 | 5074838b | Two broke `lanes-on-time` |
| [The outside checker's](#the-outside-checker) rounds 92003, 92012 and 92010: a rolling upgrade from 00f8e015 under load, random faults with damaged disks, and two liars. All had power cuts | b2639701 | held |
| 824 transactions of Java, librdkafka and franz-go, behind a faulty proxy | b2639701 | held |
| Round 92005, with damaged batches and power cuts, and transactions during an upgrade from 00f8e015 | 4863b7c9 | held |
| The tests that open the releases' stored folders | 5074838b | passed |
| The scripts of upgrades, from 00f8e015 and from c288740 | b2639701 | passed |
| All 56 fuzzers, for 15 s on one core each | b2639701 | None failed. `FuzzListener` spent that time on its corpus, so it then had 90 s |
| The 219 planted bugs | b2639701 | All still fit the code. 111 were caught, of which 86 by their named tests. Twelve were stopped uncaught after 150 s on a shared core, far short of their 3,000 seeds. The other 96 were not run to an end |

Seven directed cases first failed at steps that the product has outgrown, and were mended with their checks unchanged, as was an eighth before it ran. They now give `--to-head` to read an archive, reopen a cluster after a recovery, and give `--metrics` once. The case of a shared client id now commits the offset itself, since the gateway refuses its fetch.

**What was found.**

- **Stores said that archived events were no longer kept (P17), which [is fixed](bugs/archives/store-not-told-of-archive.md).** That is what broke `archives` at ac7bc1ea. The fault came with 922d2791, and another model found it at the same time. On that run's own folders, a read failed before the fix and gave all 5,950 events after it.
- **A dead worker's replacement got no lane for under a second (P36), which 747369c6 fixed.** The dead worker's late lanes counted against its member. This broke `voters`, `retention` and `archives`, and probably `kcat` below.
- **The audit demanded lanes for a member whose own were late,** in `keys` and `archives`. The manual says that such a member gains none, so [the check was eased](bugs/testing/late-member-left-short.md) by that rule.
- **An owner can wait for a sweep that brings less than arrives (P46), which [is open](bugs/groups/sweep-trickles.md).** Both seeds probably show it.

**What was not judged.** The other 18 runs, the upgrades from the four releases between, and the outside checker's other rounds were not repeated. Most of these results are older than the last changes to feeds, checkpoints and the planning of lanes.

### With rations, crowds and transactions

A model that did not write the code ran 18 of the 33 runs at 43a58c1f, once each, with the default seeds and rates. **Of those, 17 held, and `kcat` broke `fewest-moves`.** No check here or below found an event lost, doubled, changed or out of order. Other work shared the 32 cores for much of the time. The load average had a mean of 56 and reached 107, where the aim was under 40.

| Run | Seed | Seconds | Result | Had nothing to judge |
|---|---|---|---|---|
| `upgrade` | 2 | 33 | held | `no-quorum-no-write`, `only-liars-accused` |
| `recovery` | 3 | 44 | held | `only-liars-accused` |
| `kafka` | 4 | 59 | held | `only-liars-accused` |
| `readers` | 6 | 42 | held |  |
| `kcat` | 8 | 111 | broke `fewest-moves` | `clean-handoff`, `catch-up-first` |
| `loss` | 11 | 72 | held | `only-liars-accused` |
| `stores` | 14 | 65 | held |  |
| `no-stores` | 15 | 71 | held |  |
| `siblings` | 16 | 76 | held |  |
| `backups` | 17 | 89 | held | `only-liars-accused` |
| `results` | 18 | 77 | held | `only-liars-accused` |
| `far-voters` | 22 | 100 | held |  |
| `relays` | 24 | 97 | held | `no-quorum-no-write`, `only-liars-accused` |
| `recoveries` | 26 | 78 | held |  |
| `gateway` | 28 | 59 | held | `only-liars-accused` |
| `spools` | 31 | 77 | held | `only-liars-accused` |
| `matching` | 32 | 52 | held | `only-liars-accused` |
| `transact` | 33 | 49 | held |  |

`transact` also held with seed 34 at 300 events/s, which had [fallen behind](bugs/kafka/transactions-fall-behind.md) on crowded cores.

[The outside checker](#the-outside-checker) gained liars, faulty producers, crowds and older programs, so real processes met lies and power cuts at once. Liars, damaged batches and forced states came from test builds. Each row is one round of about a minute, most with clients that die or freeze.

| Seed | What was tried | Result |
|---|---|---|
| 91001 | Under the sixth rules, 31 damaged batches of relays' own producers, amid power cuts. Six got past a relay | held |
| 91005 | 38 such batches under the seventh rules. None got past a relay | held, but nothing was trusted |
| 91013 | 22 of them at 4c6213a3. Four got past a relay | held |
| 91002, 91010 | Two liars that answer for any height, and then drip, forge or withhold, beside lagging servers and power cuts. In the second they also lied in agreement | held |
| 91004 | Storms of 160 joins for 64 lanes, with the leader or all servers killed. Then owners were killed, and others had their lanes in 0.6 s | held |
| 91014 | Storms of 120 with a frozen voter, at 4c6213a3. Frozen owners' lanes moved in 3.2 s | held |
| 91006 | Lossy links to stores, and power cuts, with blocks forced free of the beat by turns. Streams moved 260 times, 23 of them for lateness | held |
| 91007 | A forced ration, amid power cuts | held |
| 91008 | Three members' stores on one busy core, beside two liars. Groups were under 5 s late, and no ration began | held |
| 91009 | Two recoveries from lost disks, with power cuts while the cluster was closed | held |
| 91003, 91011 | A rolling upgrade from 00f8e015 with an outage, one server going back, clients of both releases, and the vote | held |
| 91012 | Random faults, power cuts and damaged disks | held |
| | A recovery from a backup that lost a ban, with a participant and a standalone relay | held |
| | Three producers under one cap, with their relay and then all brokers killed | nothing was lost, but see below |
| | 1,046 transactions of Java, librdkafka and franz-go, behind a faulty proxy | held |
| | The lab, with 500 joins beside a frozen leader and a liar | Its seven checks held. The run failed, since one lie was never told |
| | The lab at 80,000 events/s, with slow stores and those two liars | held |

Of the simulator's 1,480 fresh seeds from 9300000, one failed.

**What was found.**

- **Seed 9300660 stopped a cluster for a minute, which [has since been fixed](bugs/brokers/sat-out-term.md).** Four voters with one liar had been through many kills and changes. A restarted follower sat out its term and complained. The leader never complains, and the third honest voter's patience had grown to a minute, so the check's 60 s passed first. By reading, the cluster then goes on.
- **`kcat` had workers with 4, 4, 4, 4 and 0 lanes for 0.6 s.** An outage had left lanes 8 s late. The newcomer then got exactly the lanes of its member's dead worker, so no move was needless. That was [traced and fixed later](bugs/groups/replacement-is-passed-over.md).
- **No relay trusted a producer under the seventh rules,** since every batch has a trailer there. 18869a49 fixed that.
- **A cap was passed after its relay restarted (P199), which is open.** Three producers under 200 KiB/s got 242 and 248 for 14 s. In a rehearsal at 8740b61b they got 264 and 298, for about 20 s. A relay [gives the whole cap to those that are back](bugs/brokers/cap-passed-after-a-restart.md), while others keep their parts elsewhere.
- **A feed whose loop is always busy starts no ration (P189), which is open.** In two rehearsals a test build slept in five brokers' feeds for each byte, beside two liars that withheld. Groups were 23 and 40 s late, and no broker stated a ration. In the one that was traced, none counted as short, and healthy workers lost nine lanes for silence on crowded cores. Nothing was lost.
- **A second round of transactions stopped at a recovery.** One broker was frozen as the plan was applied, and the others [waited for it](bugs/recovery/liar-stalls-plan.md), as the command says. A new plan on a copy of the folders worked, and the 318 transactions until then were judged sound.

**What was not judged.** There was no time for `keys`, `outages`, `commands`, `voters`, `split`, `retention`, `full-disks`, `closing`, `archives`, `sites`, `members`, `return`, `rot`, `buckets` and `bursts`, nor for the planted bugs, the fuzzers or the older releases' folders. No ration began by itself, and nothing showed that the load freed blocks. P193 to P197 and P200 were not tried as such. Commits after 43a58c1f ran only in the two rounds that name one, and they change rations, admission and relays' grants.

### With several topics, the beat and replays

A model that did not write the code ran 29 of the 32 runs at 2f3a0309, once each, with the default seeds and rates, and `readers` with a second seed. **All 30 held.** A few ran side by side on 32 cores that had no other work. The load average was 35 to 64 as runs ended, where the aim was under 45.

| Run | Seed | Seconds | Result | Had nothing to judge |
|---|---|---|---|---|
| `keys` | 1 | 72 | held |  |
| `upgrade` | 2 | 26 | held | `no-quorum-no-write`, `only-liars-accused` |
| `recovery` | 3 | 53 | held | `only-liars-accused` |
| `kafka` | 4 | 53 | held | `only-liars-accused` |
| `outages` | 5 | 115 | held | `only-liars-accused` |
| `readers` | 6 | 40 | held | `only-liars-accused` |
| `commands` | 7 | 83 | held |  |
| `readers` | 7 | 53 | held |  |
| `kcat` | 8 | 105 | held | `catch-up-first` |
| `voters` | 9 | 74 | held |  |
| `split` | 10 | 37 | held |  |
| `loss` | 11 | 61 | held | `only-liars-accused` |
| `retention` | 12 | 58 | held | `only-liars-accused` |
| `full-disks` | 13 | 58 | held |  |
| `stores` | 14 | 69 | held |  |
| `no-stores` | 15 | 62 | held |  |
| `siblings` | 16 | 73 | held |  |
| `backups` | 17 | 78 | held | `no-quorum-no-write`, `only-liars-accused` |
| `results` | 18 | 85 | held | `only-liars-accused` |
| `closing` | 19 | 62 | held | `only-liars-accused` |
| `archives` | 20 | 86 | held | `only-liars-accused` |
| `sites` | 21 | 79 | held | `only-liars-accused` |
| `members` | 23 | 41 | held | `catch-up-first` |
| `relays` | 24 | 95 | held | `no-quorum-no-write` |
| `return` | 25 | 70 | held | `catch-up-first` |
| `recoveries` | 26 | 78 | held |  |
| `rot` | 27 | 46 | held | `no-quorum-no-write`, `refused-is-final`, `catch-up-first` |
| `gateway` | 28 | 53 | held | `only-liars-accused` |
| `spools` | 31 | 89 | held | `only-liars-accused` |
| `matching` | 32 | 50 | held | `only-liars-accused` |

`fewest-moves` held in `readers` with seed 6, which broke it last time, and with seed 7. A seed does not fix the timing of real processes, so two runs do not show that P36 always holds, and the known issues still list needless moves.

[The outside checker](#the-outside-checker) played three rounds of a minute at the same commit, and all held. Its observer polls ledgers with `Position` and `After`, and no check was changed.

| Seed | Cluster | Faults |
|---|---|---|
| 81001 | 32 lanes, and some members with stores | Power cuts, outages, cut links, damaged disks, two members away, and clients that die or freeze |
| 81002 | Stores at every member, and an admin's changes | Killed leaders, outages, storms of restarts, and clients that die or freeze |
| 81003 | Stores, standalone relays, and a group of two topics | Power cuts, freezes, cut links, outages, a recovery, and clients that die or freeze |

The simulator's 200 fresh seeds from 9100000 held too.

These promises are new since the last check, and [the list](promises.md) has no rows for them yet.

| Promise | What was tried | Result |
|---|---|---|
| A group of several topics has one owner for each lane and epoch, and gets the lane's events in the order of their blocks | `matching`. In round 81003, each of 99 epochs had to get an unbroken slice of its lane's merged order, with 15,745 events in all | held |
| Kafka consumers subscribe to such a group's topics, or by a pattern | Nothing | not judged |
| A steady event waits once for the beat, and no f members can lengthen it | Every run used the beat, but none timed it | not judged |
| A reader of at least 16 lanes from far back gets a replay, within set limits | Round 81001 read 32 lanes from their start, and got the right events. Nothing showed whether a replay served them | not judged |
| A recovery that may lose blocks pauses retention until a vote | After a recovery from backups, 1,500 events with an age of 8 s stayed for 30 s and through a kill of every broker. Retention went on within a second of the vote | held, but archives were not tried |
| `status` names a killed relay until it is back or retired | `status --check` failed and named it after 40 s, and after a kill of every broker. It passed after `relay retire` | held, but a cut-off relay, `doctor` and the console were not tried |
| A long history does not slow a cluster or its start | Nothing | not judged |
| A deleted topic's place is freed, and its id and name are never used again | A cluster with 256 topics forgot a private and a public one under live, idle and frozen producers, while a broker was down. Backups from before and after passed `inspect`, restored brokers, and recovered the cluster with every live topic's events. No disk or backup had a private event in the clear | held |

The last case also ran at db107874 without stores. There the forgotten name was refused, old proofs still held, and a recovery from an earlier backup brought both topics back. It found one fault, which 00f8e015 has too: [a deleted topic's producer can be told that it was idle](bugs/clients/deletion-called-idleness.md).

**What was not judged.** There was no time for `far-voters`, `buckets` and `bursts`. Every run had a light load, so nothing here speaks of overload or of speed. The outside checker has no liars, and the audit cuts no power, so no real process met both at once. Commits after 2f3a0309 were not run, and e6c0a3ea among them changes the brake on appends.

The checker also read two changes to tests:

- **[The simulator's outbox](bugs/testing/idle-producers-end-unseen.md) is as strict.** `loss-is-told` still demands `ErrHistoryLost` of the same session, and now also sees an error that the producer gives when it is handed a row.
- **The three Kafka scripts of aa28fe5d are as strict, or stricter.** Each still demands the refusal, and now its reason too. `kafka.txtar` also demands that kcat fails.

### After the fixes

A model that did not write the code ran 21 of the 31 runs to their end at 47597f88, once each, with the default seeds and rates. Nine ran side by side on 32 cores, and the load average reached 194. **Twenty held and one broke.** The nine that had broken before all held. No check found an event lost, doubled, changed or out of order.

| Run | Seed | Seconds | Result | Had nothing to judge |
|---|---|---|---|---|
| `keys` | 1 | 75 | held |  |
| `upgrade` | 2 | 43 | held | `no-quorum-no-write` |
| `recovery` | 3 | 51 | held | `only-liars-accused` |
| `kafka` | 4 | 45 | held | `only-liars-accused` |
| `outages` | 5 | 125 | held | `only-liars-accused` |
| `readers` | 6 | 62 | broke `fewest-moves` |  |
| `commands` | 7 | 104 | held |  |
| `split` | 10 | 45 | held |  |
| `retention` | 12 | 75 | held | `only-liars-accused` |
| `full-disks` | 13 | 42 | held |  |
| `stores` | 14 | 63 | held |  |
| `no-stores` | 15 | 63 | held |  |
| `results` | 18 | 103 | held | `only-liars-accused` |
| `archives` | 20 | 88 | held | `only-liars-accused` |
| `sites` | 21 | 78 | held | `only-liars-accused` |
| `far-voters` | 22 | 84 | held |  |
| `relays` | 24 | 91 | held | `no-quorum-no-write` |
| `gateway` | 28 | 67 | held | `only-liars-accused` |
| `buckets` | 29 | 66 | held | `only-liars-accused` |
| `bursts` | 30 | 23 | held | `only-liars-accused` |
| `spools` | 31 | 89 | held | `only-liars-accused` |

**P36 is still broken.** In `readers`, which had held before, three workers had 8, 4 and 4 lanes at rest. One worker had left and another had fallen silent. About half a second later two lanes moved for balance, and then a third, and two of the three had only just moved. The cause was not traced, and the run was not repeated.

There was no time for `backups`, `closing`, `kcat`, `loss`, `members`, `recoveries`, `return`, `rot`, `siblings` and `voters`, or for the outside checker.

The checker also read what had changed:

- **`fewest-moves` is unchanged,** and [the fix for P36](bugs/groups/replacement-is-passed-over.md) is in the product. It is partial: a lane can still move twice if it is four fifths of a stall age late, or if its dead worker had committed nothing in the lanes that it held.
- **`buckets` is as strict.** Its searches end at the archive's head, and must still find every event. Its read of a damaged archive now also counts an error from `Head` as the failure.
- **`upgrade` is as strict,** and also demands that a revoked certificate is not renewed, though any error passes for that refusal.
- **`full-disks` and `bursts` keep their checks, but [provoke less](bugs/testing/held-before-a-disk-was-low.md).** Their wait now ends when sends are held, even one member's, if no lane grows. So they no longer show that disks which really filled drain unaided, and P55 and P183 are judged only that far. Counting the spool's files is stricter.

### Before the fixes

A model that did not write the code ran each of the 31 runs of `JOBS=3 .ci/promises` once, with its default seed and rate: 13 at 5fee8422 in 350 s, and 18 at d61098df in 593 s. They shared 14 cores with [the outside checker](#the-outside-checker), and the cores were full. The load average of the whole machine, whose other 18 cores had other work, was 54 to 166.

**22 runs held and nine broke.** Six broke P36, and four met a step of the audit that the product has outgrown, with `buckets` in both counts. No check found an event lost, doubled, changed or out of order.

| Run | Seed | Commit | Seconds | Result | Had nothing to judge |
|---|---|---|---|---|---|
| `keys` | 1 | d61098df | 100 | held |  |
| `upgrade` | 2 | 5fee8422 | 14 | broke `progress` |  |
| `upgrade`, mended | 2 | 66778a2e | 34 | held | `no-quorum-no-write`, `only-liars-accused` |
| `recovery` | 3 | 5fee8422 | 56 | held | `only-liars-accused` |
| `kafka` | 4 | 5fee8422 | 51 | held | `only-liars-accused` |
| `outages` | 5 | 5fee8422 | 127 | held | `only-liars-accused` |
| `readers` | 6 | 5fee8422 | 74 | held | `only-liars-accused` |
| `commands` | 7 | d61098df | 105 | broke `fewest-moves` |  |
| `kcat` | 8 | 5fee8422 | 115 | held | `catch-up-first` |
| `voters` | 9 | d61098df | 105 | held |  |
| `split` | 10 | 5fee8422 | 41 | held |  |
| `loss` | 11 | d61098df | 90 | held | `only-liars-accused` |
| `retention` | 12 | 5fee8422 | 65 | broke `fewest-moves` | `only-liars-accused` |
| `full-disks` | 13 | 5fee8422 | 111 | broke `progress` |  |
| `stores` | 14 | 5fee8422 | 70 | held |  |
| `no-stores` | 15 | d61098df | 65 | broke `fewest-moves` |  |
| `siblings` | 16 | d61098df | 78 | held |  |
| `backups` | 17 | d61098df | 105 | held | `only-liars-accused` |
| `results` | 18 | 5fee8422 | 89 | broke `fewest-moves` | `only-liars-accused` |
| `closing` | 19 | d61098df | 96 | held | `only-liars-accused` |
| `archives` | 20 | 5fee8422 | 101 | held | `only-liars-accused` |
| `sites` | 21 | d61098df | 119 | held | `only-liars-accused` |
| `far-voters` | 22 | d61098df | 116 | held |  |
| `members` | 23 | d61098df | 64 | held | `catch-up-first` |
| `relays` | 24 | d61098df | 116 | held | `no-quorum-no-write`, `only-liars-accused` |
| `return` | 25 | d61098df | 78 | held | `catch-up-first` |
| `recoveries` | 26 | d61098df | 93 | held |  |
| `rot` | 27 | d61098df | 67 | held | `no-quorum-no-write` |
| `gateway` | 28 | d61098df | 66 | broke `fewest-moves` | `only-liars-accused` |
| `buckets` | 29 | d61098df | 66 | broke `fewest-moves`, `archives-outlast-buckets` | `only-liars-accused` |
| `bursts` | 30 | d61098df | 101 | broke `progress` |  |
| `spools` | 31 | 5fee8422 | 69 | held | `only-liars-accused` |

**P36 was broken.** When a dead worker's session ended, its lanes were shared out unevenly, as 5, 4, 4 and 3 or as 6, 6 and 4. About half a second later one lane moved again. In the four records that were read, another worker of the same member had joined in the meantime. By reading, `followTurns` begins a lane's turns at half a stall age, which is less than the session timeout, where the earlier rules waited for over a whole one. `keepTurns` then keeps the dead worker's lanes from its replacement, and the next review evens the counts. The records of `gateway` and `buckets` show the same counts, and were not traced.

The other failures are the audit's own, by reading:

- **`upgrade`** renewed a revoked certificate, which `cert renew` now refuses. Its step now renews first, and revokes by the old certificate. The checker, which did not write that change, found it as strict, though it takes any error of the last renewal for the refusal. It is the only run that was repeated.
- **`full-disks` and `bursts`** wait for a broker to report a low disk, but the seventh rules hold appends back before that. In `full-disks`, appends stopped with folders at about 235 of 256 MiB. Neither run reached its other checks, so the audit did not judge how full disks drain. Its small disks also leave out the spool's files, which have no names. Five servers logged that such a file found no room, which was not traced.
- **`buckets`** searches an archive with no end, which is now refused. That failed `archives-outlast-buckets`, so P135 and P173 to P176 are not shown to hold, and P169 and P170 only by `archives`.

These rows were not exercised: P11, P38, P40, P43, P44, P45, P55, P58, P84, P86, P87, P93, P101, P102, P103, P105, P111, P120, P122, P130, P152, P159, P162, P164, P183, P185, P186 and P187. So the audit says nothing of overload, mixed releases or the new bounds on hostile workers. [The table](#each-promise) gives the reasons, but for P55 and P183, and otherwise shows what each row's checks cover when they hold.

Before these, all 22 runs of c4d6bea6 held, in 428 s on 32 cores.

### The outside checker

It is not kept in the repository. It plays a minute of random faults on seven members, with no liars, and checks all that its clients sent and got against about 40 promises. Its observer now polls ledgers with `Position` and `After`, as the changelog says, and no check was changed.

| Seed | Commit | Faults | Result |
|---|---|---|---|
| 70001, 70002 | 5fee8422 | Drawn by the seed | held |
| 52009 | 5fee8422 | Two members away, damaged disks and short retention. It had slow answers at 00f8e015 | held |
| 70004 | 5fee8422 | Full disks, power cuts and outages | held |
| 70006 | 5fee8422 | Drawn by the seed, beside an admin's changes | held |
| 70003 | d61098df | Recoveries, kills and outages | held |
| 70005 | d61098df | Power cuts and restarts | held |
| 70007 | d61098df | Drawn by the seed | broke its check of P41 |
| 70008, 70009 | d61098df | Drawn by the seed | held |

In 70007, two brokers were down and a third was cut off from some workers for 7.5 s. Those heard only four of seven, made no call for 8 s, and lost their lanes to workers that had a quorum. The check counts them as connected, and P41 does not cover a worker that has lost more than f brokers. It was not run again.

Seven directed cases of wrong answers at 00f8e015 were run at 5fee8422. Six no longer show theirs: a batch that came again in its epoch, two groups with one client id, a consumer that joined a remade group, KafkaJS's equal record and its keyless one, and `/ready` with a hung disk. The seventh still fails, since the gateway refuses 65,536 records of 45 bytes. The manual now gives 35 bytes as the limit for so many.

## The extension

A model that did not write the code added P176 to P187, and the runs from `members` on. Every run now also slows processes, kills the leader, and sends a tenth of its events to one key. [Three excuses](bugs/testing/audit-had-one-site.md#tightened) were narrowed.

The runs were made singly on a crowded machine, most with other seeds than the script's. The new ones held, and so did `stores`, `no-stores`, `keys`, `sites` and `far-voters`. Four first tries broke by the audit's own faults: a client stopped while it dialled, a tap that could not be compared, a recovery that an errand's record lacked, and a read of removed events from a lane that never had any.

**`closing` broke, with seed 19.** Every server was killed about 10 s after a participant was admitted. As they started again, five brokers said that its certificate was from no member's CA, and its producer ended with `ErrDenied`. The likely cause is that they answered by their checkpoints' configuration.

| Check | The planted faults that it caught |
|---|---|
| `archives-outlast-buckets` | An archiver never sampled its bucket. A private topic was compressed, which took removing two guards |
| `kafka-follows-changes` | The gateway ignored a recovery. It halved high watermarks |
| `powers-are-bounded` | f members could pause a group |
| `producers-move-safely` | No client hung up. A first version, which watched writes and not connections, missed that |
| `slow-brokers-give-way` | No leader resigned |
| `only-the-lost-is-skipped` | A lost event came as an empty one |
| `lost-proofs-lapse` | `verify` ignored eras |
| `fence-settles-once` | A handler got only three of a batch's events |
| `results-come-once` | Brokers ignored `only_from` |
| `proofs-hold` | Dates were 400 ms early, on one site |

None was planted for P179, P181 or P182, which only older checks judge. **`bursts` missed its planted fault** on two seeds: chapters gave up their kept bundles too. A later try added a quiet topic whose events outlive those chapters, and read it at the end. The fault then ran at up to five brokers, and five seeds still held, probably because brokers with room had copies. With the fault at every broker, one run of three broke `progress`. The fault does harm only if nearly every broker thins the same chapter. `TestAChapterThatHasGivenUpExpiredBundlesKeepsTheRestThroughAPowerLoss` sets that up on the simulated host, and is the test that the planted bug `a-chapter-gives-up-kept-bundles` must fail. The added read never failed, so it was not kept, and this gap is open.

## Earlier runs

They were made by a model that did not write the code. All but the last two ran at most two at a time on 9 cores, at the default 1,000 events a second (9,000 for `full-disks`). CI and other tests shared those cores, and the machine's load average was 85 to 460.

| Commit | Command | Result |
|---|---|---|
| 710f136d | `JOBS=2 .ci/promises`, 852 s | 14 runs held, and `readers` broke `progress` by a fault of the audit |
| 8d364da1 | `.ci/promises readers`, 109 s | It held, with the same seed and the mended audit |
| 8d364da1 | `SEED=100 .ci/promises recovery loss backups`, 236 s | All held |
| 34483675 | `JOBS=2 SEED=200 .ci/promises recovery loss stores backups`, 216 s | All held |
| 6853ffb4 | `JOBS=5 .ci/promises`, 256 s | All 15 held |
| 6d6f4d5b | `JOBS=5 .ci/promises`, 408 s on 32 cores at a load average of 440 to 590 | All 18 held |

`readers` waited in vain to delete a group whose worker it had left running, which `group delete` now refuses without `--force`. No other run was repeated with its seed until 6853ffb4. The later ones followed changes to recovery and storage.

The 15 runs of 710f136d add up to 1,675 s, so four at a time should take about seven minutes. The earlier 14 took 389 s at 5e634e5b, three at a time on 32 cores, and all held. Two waits were long, though no check bounds them. In `outages` the group took about 85 s of the 90 allowed to come to rest before the pause, at a load average over 300. In `readers` a lane stayed for 52 s, amid outages, with a worker that could not open its events, though another member's worker had joined. Neither was traced further.

Three checks had nothing to judge in some runs of 710f136d, and held in the others that have them: `only-liars-accused` in `kafka`, `commands`, `kcat`, `loss`, `full-disks` and `stores`, `catch-up-first` in `kcat` and `loss`, and `no-quorum-no-write` in `upgrade` and `siblings`.

At 6853ffb4 the whole script ran once, five at a time on 32 cores, with its default seeds and rates. `keys`, `upgrade`, `recovery`, `kafka`, `outages`, `readers`, `commands`, `kcat`, `loss`, `retention`, `full-disks`, `stores`, `no-stores`, `siblings` and `backups` all held, with no breach. Three checks had nothing to judge in some runs: `only-liars-accused` in `kafka`, `commands`, `loss`, `full-disks`, `stores` and `siblings`, `catch-up-first` in `kcat` and `loss`, and `no-quorum-no-write` in `upgrade`.

The model that ran it at 6d6f4d5b also read twelve late changes that only their authors had seen, and found none unsafe: 0993540a, fa81311c, 7230c87a, 1057dcf9, 92a3e904, 29a0bede, cf74d22e, b050dea1, aff9e895, 0247deb1, 1b7eb908 and d008727f.

At fefa3e6 the `kafka` run, with the same seed, broke `stored-once-in-order` and `refused-is-final`, and so P4, P5, P7, P13 and P99. At the third kill of the gateway, franz-go failed all 2,401 records that it had been given, and its next record was the first to be stored. `acknowledged-is-stored` held. [That bug](bugs/kafka/franz-first-read.md) is fixed. It depended on timing, so its tests are better evidence than a run that holds.

To bring this file up to date, run `.ci/promises` and rewrite "The last runs" from its lines. A row is broken if any of its checks is listed after `broke:`, and not exercised if none is listed after `held:` in any of its runs. A run that hangs breaks `progress` and judges next to nothing else.

## A second checker

It was written by a model that did not write the code, and is not kept in the repository. It runs loads under faults and directed cases, on real processes at a light load. It counted some rows as held though a known issue that it did not provoke breaks them. Its results are not counted in the table of promises below.

| Commit | Held | Broken | Not exercised |
|---|---|---|---|
| 3db021b | 77 | 21: ten by new bugs, ten by known issues, and P52 by its letter | 5 |
| fd7cfe2 | 81 | 9, all by known issues | 13 |

**At 3db021b it found four bugs, which are now fixed.** They broke P9, P29, P34, P36, P37, P39, P41, P43, P46 and P50:

- [A worker that reached only some brokers](bugs/groups/stranded-worker.md) kept its lanes and did no work.
- [A burst of rejections](bugs/proofs/burst-of-rejections.md) made an orderly handoff fail.
- [A join that waited out an outage](bugs/groups/join-in-outage.md) was executed twice.
- [A producer that was cut off for seconds](bugs/clients/short-cut-forgets-results.md) was ended by its member's other producers.

The audit was also run at that commit, with `RATE=300 SEED=8100` on 5 cores. Of its 14 runs, 12 held and two broke:

- **`recovery` broke `progress`, with seed 8102.** The cause was the audit's own schedule. One liar's stores forged manifests, so its voter stopped as diverged, as that lie intends. The audit then wiped an honest member beside the other liar, which garbles. [A lost disk beside f silent members stops the cluster](../docs/guarantees.md#faults-cost-only-time). It was not run again.
- **`siblings` broke `lanes-keep-flowing`, with seed 8113.** Events took 4 s with ten stores cut apart, while two more clusters ran on the same cores. The same seed held alone. Overload is the likely cause, but that is not proved.

One of the checker's own loads also broke P41, very likely because its proxy stalled other connections at a cut. With a quicker proxy the same seed held.

**At fd7cfe2 it found no new bug.** Its main part and the cases of those four bugs were run once each, at a load average of 89 to 228 on 32 cores, and none of the four came back. The audit, KafkaJS, and the further loads and cases of 3db021b were not run. No load drew a random cut, split, damaged file or old disk.

These rows were broken by what is still open:

| Rows | What it saw | At |
|---|---|---|
| P2, P12, P53 | Two payments were acknowledged at one offset, after [an unmarked rollback of a whole machine](bugs/recovery/unmarked-disk-fork.md) beside two liars | Both |
| P19 | 69 [hung calls on events of 900 KB](bugs/groups/slow-calls-block-others.md) stopped ten other lanes | Both |
| P52 | A broker stopped at an I/O error from a write, with a clear message and no loss. The manual says that it does, but the promise does not list that fault | 3db021b. Not provoked at fd7cfe2 |
| P57 | Idle links through [a silent proxy](bugs/brokers/silent-proxy.md) were closed after about 34 s | Both |
| P74 | [40 topics with one event of 1 MB each](bugs/disks/topics-fill-disks.md) kept 38 MiB, where 16 were allowed | Both |
| P78, P83 | A revoked holder of [the reading key](bugs/private-topics/reading-key-beyond-limits.md) opened a later event from a disk | Both, but counted for P78 only at fd7cfe2 |
| P94 | `produce` appended [UTF-16 with no mark](bugs/commands/marked-input.md) and no line ending | Both |
| P98, P99 | KafkaJS had a record that equalled a stored one [acknowledged and lost](bugs/kafka/dated-retry.md) | 3db021b. Not run at fd7cfe2 |

### A further checker

Another model that did not write the code wrote this one, which is not kept in the repository either. It runs five clusters under faults at a light load, on four cores. Each node has its own process and network namespace. Each broker and store has its own ext4 disk, on which a power loss drops what was not synced. One cluster has two liars, and one is upgraded from 4f05465.

| Commit | Run by | Held | Broken | Not exercised |
|---|---|---|---|---|
| 1c8c765d | Its author, in 337 s | 78 | 0 | 25 |
| 5e634e5b | A different model, once, in 366 s beside CI | 79 | 0 | 24 |

The one row more is P61. Many rows held only in the part that it judges, and some on a single case. By its author's reading of the README at cfc89081, known issues that it does not provoke contradict 16 of the rows that held, so those are broken all the same. Its results are not counted in the table below.

Its author reports that six more runs found no breach, four at cfc89081 and two at 1c8c765d. The checker caught all seven doctored records that it was given, and a build whose file syncs do nothing did not come back from the first power loss.

### Results, splits, votes and compression together

A model that wrote none of these ran them on `tallylog dev` with four brokers, and compared whole topics with what was sent. No broker was hostile.

| Run | Outcome |
|---|---|
| Two emitting groups in a chain, at three members. 15 kills and stops, five splits, four dictionaries, five rejections by vote, a pause, a topic made private, a group with an end, and a restart. Once with stores and once without | Of 14,080 and 14,580 payments, all but the rejected came out once, unchanged and in their keys' order |
| A recovery from a backup that was taken while three members emitted. It gave up two dictionaries and two splits | Each of 34,000 payments had one result, in order. A second run, with a slow reader, showed [a bug](bugs/recovery/lost-dictionary.md) |
| kcat in groups with four rejections by vote, a pause and an end | It was given just the other events, once |
| An idempotent kcat through three splits, each with a new dictionary and a kill of the gateway | All 46,920 records were stored once and in order |

Reading found [one more](bugs/groups/rejection-yet-to-come.md). A guess that a liar could pass its ceiling, by shedding lanes that it keeps while more of its workers join, was wrong in every pattern tried: a newcomer is given lanes that are already moving first.

### Archives

A model that did not write the code checked P167 to P175 on real processes, with four or seven members, with and without stores. The archives were folders, and SeaweedFS behind a proxy that made faults. It found [five bugs](bugs/archives/), which are fixed.

| What was done | Result |
|---|---|
| The audit's `archives`, seeds 20 to 23 | Held. With planted faults it broke: where age spared f archives, and where proofs lost their commits |
| 46 kinds of read of a compressed and a private topic, both split, with odd keys and headers | Both archives gave what the brokers did |
| A bucket that was full, down, failing, slow, changing bits and refusing to delete, under two parts | Retention waited, and the archive had all 64,007 events |
| 305 changes of one bit, in heads, steps and indexes | `verify` named each object, and no read or proof was wrong |
| Objects of 20 GiB, and heads with two million fields | `verify` took at most 390 MB |
| One of three archives emptied of steps each second, and one rolled back, under load | Two readers, two groups and two runs of kcat went from offset 0 into new events, and each got all 60,000 once. A copy mended both archives |
| A folder from d94c1eb, a recovery that gave up a split, a dictionary and a topic, and then new keys for six of seven members | Archive and brokers gave the same 8,500 events. The head and a proof of the lost history were refused |

Full disks, the console, the alerts and every speed but a proof's were not checked.

## Each promise

A row's command is `.ci/promises` with its runs. "All" means that every run has the check, though `full-disks` lacks those that need the whole history. The last column says what a row that held in part covers or leaves out, or why a row was not exercised. Other tests cover many of those, and are not counted here.

| # | Result | Checks | Runs | Limits |
|---|---|---|---|---|
| P1 | held in part | `no-quorum-no-write` | all | Only against dead and frozen voters. A missing sync is not seen |
| P2 | held in part | `acknowledged-is-stored` | all | Kills, wipes and rollbacks, but no power loss |
| P3 | held in part | `acknowledged-is-stored`, `enough-copies` | all | Each honest member is read as one of f+1, and all report no missing block |
| P4 | held in part | `stored-once-in-order` | all | Not `Flush` |
| P5 | held | `stored-once-in-order`, `sends-span-topics` | all, `commands` |  |
| P6 | held in part | `lane-by-key`, `acknowledged-is-stored` | all | Keys and positions, but not that a pinned event is in its `Lane` |
| P7 | held in part | `refused-is-final`, `stored-once-in-order` | all | Sends, and no other write |
| P8 | held in part | `exact-cursor` | all | The cursor and the fencing, but not forgetting or session ids |
| P9 | held in part | `progress`, `clients-come-back` | all, `siblings` | That work ends once faults stop, and beside f dead members. No bound under a hostile relay or leader |
| P10 | held in part | `sends-span-topics` | `commands` | A send past each size and date, and an event of 1 MiB. Not the other largest sends, nor `max_producers` |
| P11 | not exercised | | | No overload |
| P12 | held | `one-order` | all |  |
| P13 | held | `only-what-was-sent`, `stored-once-in-order` | all |  |
| P14 | held in part | `one-order`, `resume-at-commit` | all | Not the order in real time between producers |
| P15 | held in part | `enough-copies` | all | Events, but not results, descriptions or history |
| P16 | held in part | `enough-copies` | all | f+1 sources, but while a quorum runs |
| P17 | held in part | `one-order`, `full-disks-drain` | all, `full-disks` | Not `Since` |
| P18 | held in part | `progress` | all | That lanes go on. Not that a convicted source is never used again |
| P19 | held in part | `only-the-barred-is-passed` | `closing` | Only that a failing handler stops no other lane |
| P20 | held in part | `never-stale` | all | `DescribeGroup` only |
| P21 | held | `one-owner` | all |  |
| P22 | held | `one-owner`, `remade-group-is-another`, `loss-is-told` | all, `recovery`, `loss` |  |
| P23 | held | `one-map` | all |  |
| P24 | held | `one-owner`, `forgeries-fail` | all, `keys` |  |
| P25 | held | `one-owner`, `forgeries-fail` | all, `keys` |  |
| P26 | held in part | `never-stale`, `commit-was-handled` | all | No power loss |
| P27 | held in part | `commit-was-handled`, `forgeries-fail` | all, `keys` | Not vouchers that were got early, nor the exceptions of G3 |
| P28 | held | `resume-at-commit` | all |  |
| P29 | held | `commit-was-handled`, `readers-skip-nothing`, `groups-begin-as-approved` | all, `readers` |  |
| P30 | held in part | `commit-was-handled`, `ledger-hides-nothing` | all, `readers` | Across retention, only `Ledger` is searched |
| P31 | held in part | `one-owner`, `resume-at-commit`, `commit-was-handled` | all | No handler panics |
| P32 | held in part | `clean-handoff`, `clients-go-on` | all | At most one loss for each grant, and the offset of an orderly one. Not the lease |
| P33 | held in part | `fence-settles-once` | all | The recipe for a shared database, replayed on the handlers' calls |
| P34 | held in part | `clients-go-on`, `clients-come-back`, `remade-group-is-another` | all, `outages`, `recovery` | Not `LeaveTimeout` |
| P35 | held in part | `lanes-keep-flowing` | `outages` | One worker's lanes wait under 2.5 s while the lanes of three others move |
| P36 | broken | `fewest-moves` | all | Single steps, with twice as many allowed after a stall. Nothing for up to 90 s after a deaf worker sheds lanes |
| P37 | held | `clean-handoff` | all |  |
| P38 | not exercised | | | Four workers and 16 lanes |
| P39 | held in part | `silent-owners-lose-lanes` | `outages` | Only that frozen workers' lanes have moved after 15 s |
| P40 | not exercised | | | No bound is judged |
| P41 | held in part | `outages-cost-no-lane` | `outages` | Outages of 5 and 15 s, with four workers. Not slow calls |
| P42 | held in part | `outages-cost-no-lane` | `outages` | Moves after an outage. No burst, and no penalties |
| P43 | not exercised | | | No owner stalls on purpose |
| P44 | not exercised | | | Under 9 workers |
| P45 | not exercised | | | Penalties are not judged |
| P46 | held in part | `progress`, `outages-cost-no-lane` | all, `outages` | The group is on time again under live load within 90 s, at a light load |
| P47 | held | `remade-group-is-another` | `recovery` |  |
| P48 | held in part | `no-quorum-no-write` | all | Appends only |
| P49 | held in part | `progress` | all | Only that no call hangs |
| P50 | held in part | `progress`, `clients-come-back`, `narrow-links-pass` | all, `outages`, `kcat` | About ten clients, and faults of at most 15 s |
| P51 | held in part | `progress` | all | Not the bounds |
| P52 | held in part | `progress` | all | Only under the audit's lies, and with no flood |
| P53 | held in part | `catch-up-first` | `stores`, `no-stores` | Not a whole machine that is rolled back |
| P54 | held in part | `one-order`, `acknowledged-is-stored`, `only-liars-accused` | all | Flipped bits. No failed sync or foreign folder |
| P55 | held in part | `full-disks-drain` | `full-disks` | The disks' limit is the audit's, and not a file system's. Sends may be held before a disk is full. Not the minute |
| P56 | held in part | `powers-are-bounded` | `members` | Only that it says no with f voters dead |
| P57 | held in part | `progress` | all | That silent links are replaced, but not how soon |
| P58 | not exercised | | | No request is replayed on purpose |
| P59 | held in part | `progress`, `acknowledged-is-stored` | `stores`, `no-stores`, `siblings` | 0 to 4 stores, and only what the other rows judge |
| P60 | held in part | `lanes-keep-flowing` | `siblings` | Only a store that is cut off from its sibling, and with 2.5 s allowed |
| P61 | held in part | `clients-come-back`, `progress` | `siblings`, `stores` | That work goes on within 90 s |
| P62 | held | `acknowledged-is-stored`, `catch-up-first` | `stores` |  |
| P63 | held in part | `progress`, `acknowledged-is-stored` | `stores` | Adding a store, with no bound on a stall. No change of address |
| P64 | held in part | `acknowledged-is-stored` | `stores` | Repair from peers would hide a loss |
| P65 | held in part | `only-liars-accused` | all | Only that no honest member is accused |
| P66 | held in part | `recovery-is-called-for` | `recovery`, `loss`, `backups` | Not that fewer signers fail |
| P67 | held in part | `recovery-is-called-for`, `acknowledged-is-stored`, `loss-is-told` | `recovery`, `loss` | One loss within the bound, and one beyond it |
| P68 | held in part | `one-order`, `loss-is-told` | `loss` | Only that stores, relays and clients bring back nothing. No broker keeps the given-up blocks |
| P69 | held | `one-owner`, `progress`, `loss-is-told` | `recovery`, `loss` |  |
| P70 | held in part | `loss-is-told`, `clients-go-on` | `loss` | Seeing a lost block counts as seeing the loss, so a running reader of a topic that lost no event may stop, and does |
| P71 | held in part | `backups-are-whole` | `backups` | Backups, but not brokers' folders. The output is not given to `produce` |
| P72 | held | `topics-kept-apart`, `full-disks-drain`, `sends-span-topics` | `retention`, `full-disks`, `commands` |  |
| P73 | held in part | `topics-kept-apart`, `sends-span-topics` | `retention`, `commands` | The stuck group holds one event, and fills no disk |
| P74 | held in part | `topics-kept-apart` | `retention` | By the topic's count of kept bytes, and not the folders' sizes |
| P75 | held in part | `clocks-remove-nothing` | `kafka` | Events, but not deadlines |
| P76 | held in part | `proofs-hold` | all, `kafka` | Dates, which may be a second early across sites. TLS has the true time throughout |
| P77 | held in part | `only-readers-read`, `readers-skip-nothing` | `keys`, `readers` | Only a topic's list of readers |
| P78 | held in part | `revoked-is-shut-out` | `upgrade` | The thief does not try to keep the revocation out |
| P79 | held in part | `readers-skip-nothing` | `readers` | Only that a banned member's producer is refused, and its broker goes on |
| P80 | held in part | `old-keys-are-shut-out`, `progress` | `keys` | A change of CA with renewals. No expiry |
| P81 | held in part | `old-keys-are-shut-out` | `keys` | Only that the old certificates open no producer |
| P82 | held in part | `powers-are-bounded` | `members` | That a proposal takes force at the fifth approval, and no sooner |
| P83 | held in part | `only-readers-read` | `keys` | Reads, disks and logs. Not the wire |
| P84 | not exercised | | | No hostile writer |
| P85 | held in part | `readers-skip-nothing`, `only-readers-read` | `readers`, `keys` | A removed reader is refused, but its key is not tried on a disk. A replaced key is tried |
| P86 | not exercised | | | No flood |
| P87 | not exercised | | | No other user or site |
| P88 | held in part | `proofs-hold`, `rejections-stay-proved` | all | Not after retention, nor what else a proof discloses |
| P89 | held in part | `proofs-hold`, `rejections-stay-proved`, `only-liars-accused` | all | Proofs with a flipped bit or without their rejection |
| P90 | held in part | `only-liars-accused` | all | That evidence holds, but not that every caught lie leaves some |
| P91 | held in part | `powers-are-bounded` | `members` | Only that `--check` fails with f voters dead |
| P92 | held in part | `upgrade-carries-over` | `upgrade`, `sites` | One build, from the fourth rules to the fifth |
| P93 | not exercised | | | One build only |
| P94 | held in part | `commands-keep-lines-whole` | `commands` | Exit code 0, order and acknowledgements. Not 3 and 4 |
| P95 | held in part | `commands-keep-lines-whole` | `commands` | Each line once across kills. Not other input, or JSON |
| P96 | held in part | `commands-keep-lines-whole` | `commands` | A pipe, but not `--exec` |
| P97 | held in part | `progress` | `stores`, `keys`, `recovery`, `backups` | The steps for stores, keys, backups and recovery |
| P98 | held in part | `kafka-gets-the-log`, `acknowledged-is-stored` | `kafka` | franz-go's offsets and acknowledgements. No stray key or forged header |
| P99 | held in part | `kafka-stores-once`, `stored-once-in-order` | `kcat`, `kafka` | franz-go and librdkafka, through one gateway |
| P100 | held in part | `kafka-gets-the-log` | `kafka` | That commits pass only what was fetched. No seeks or epochs |
| P101 | not exercised | | | At most 9,000 events a second |
| P102 | not exercised | | | Bytes and signatures are not counted |
| P103 | not exercised | | | It is a matter of inspection |
| P104 | held in part | `no-quorum-no-write`, `powers-are-bounded` | `members` | Eight voters, with two dead and with three |
| P105 | not exercised | | | No whole machine is rolled back |
| P106 | held in part | `backups-are-whole`, `commit-was-handled` | `backups` | No retention. Offsets and the configuration are judged only after the restore |
| P107 | held in part | `backups-are-whole` | `backups` | Four killed runs, some of which may have ended first. No damage or foreign folder |
| P108 | held in part | `recovery-is-called-for`, `acknowledged-is-stored`, `loss-is-told` | `backups` | Every voter starts on one backup, and every store empty. The backup is not searched for keys |
| P109 | held in part | `keys-open-no-more` | `backups` | Certificates that were issued before the first event. No group |
| P110 | held in part | `keys-open-no-more` | `backups` | A limited holder and one without limits, on a backup. No running holder waits for keys |
| P111 | not exercised | | | No hostile publication |
| P112 | held in part | `kafka-stores-once`, `stored-once-in-order` | `kcat`, `kafka` | Retries through one gateway that is killed. Not the bounds or the refusals |
| P113 | held in part | `kafka-gets-the-log` | `kafka` | That commits pass only what some consumer fetched |
| P114 | held in part | `kafka-follows-changes` | `gateway` | Readers outside groups |
| P115 | held in part | `one-order`, `loss-is-told` | `recovery`, `loss`, `backups` | By what clients see, over one recovery. No signature is replayed on purpose |
| P116 | held in part | `loss-is-told`, `stored-once-in-order` | `recovery`, `loss`, `backups` | No false certificate |
| P117 | held in part | `one-owner`, `recovery-is-called-for` | `recoveries` | Two recoveries that give up nothing |
| P118 | held in part | `lost-proofs-lapse` | `loss`, `backups` | One recovery, and no evidence of a lie |
| P119 | held in part | `kafka-follows-changes` | `gateway` | Only producing |
| P120 | not exercised | | | No bundle loses every copy alone |
| P121 | held in part | `only-the-lost-is-skipped` | `rot` | One event, a reader and a group. Not retention or backups |
| P122 | not exercised | | | The limits are not approached |
| P123 | held in part | `keys-keep-order` | `split` | Two splits, with one lane far behind |
| P124 | held in part | `kafka-follows-changes` | `gateway` | franz-go, which keeps to the first number of partitions |
| P125 | held in part | `paused-lanes-stand`, `powers-are-bounded` | `split`, `members` | No pause by vote |
| P126 | held in part | `results-come-once` | `results` | Honest workers only |
| P127 | held in part | `results-come-once` | `results` | No result is too large |
| P128 | held in part | `slow-workers-shed` | `closing` | One slow handler among one member's workers. Not the lanes' return |
| P129 | held in part | `outages-cost-no-lane` | `outages` | Only after an outage |
| P130 | not exercised | | | No bound is judged |
| P131 | held in part | `own-groups-stop` | `closing` | One cut, asked for by two members. No split |
| P132 | held in part | `own-groups-stop` | `closing` | A group with `--until`, but not `group wait` or a read |
| P133 | held in part | `only-the-barred-is-passed` | `closing` | One event, and no pause |
| P134 | held in part | `participants-are-named`, `kafka-follows-changes` | `closing`, `gateway` | No recovery or damaged value |
| P135 | held in part | `archives-outlast-buckets` | `buckets` | No value unpacks too far |
| P140 | held in part | Every ordinary check | `voters`, `far-voters` | From seven voters to ten and back. No founder leaves |
| P141 | held in part | `outages-cost-no-lane`, `lanes-keep-flowing` | `members` | A joining and a leaving. It allows 2.5 s to a handler, and moves for balance |
| P142 | held in part | `powers-are-bounded` | `members` | Unsafe changes and a dead candidate. A live one's history is not judged |
| P143 | held in part | `leavers-are-shut-out` | `voters` | Only that a leaver's certificate opens nothing |
| P150 | held in part | `slow-workers-shed` | `closing` | That events are on time after 15 s, and not after 2 s |
| P151 | held in part | `producers-move-safely` | `relays` | A slow relay, but no store |
| P152 | not exercised | | | No choice of leader is judged |
| P153 | held in part | `progress`, `clients-go-on` | `voters` | The voters of the clients' first file all stay |
| P154 | held in part | `powers-are-bounded` | `members` | A dead candidate, a second change, a cancellation and a used name |
| P155 | held in part | `powers-are-bounded` | `members` | That it stops by itself |
| P156 | held in part | `leavers-are-shut-out` | `voters` | One expulsion, and only that its certificate opens nothing |
| P157 | held in part | `powers-are-bounded` | `members` | Only an approval and a backup |
| P158 | held in part | `participants-are-named`, `leavers-are-shut-out` | `closing` | One participant |
| P159 | not exercised | | | No flood by participants |
| P160 | held in part | `powers-are-bounded` | `members` | Only the count of producers |
| P161 | held in part | `participants-are-named` | `closing` | A renewal after the topic's deletion. No false or lapsed proof |
| P162 | not exercised | | | The scrub's pace is not judged |
| P163 | held in part | `acknowledged-is-stored` | all | That refills end, but not their pace |
| P164 | not exercised | | | No rate of reading is judged |
| P165 | held in part | `participants-are-named` | `closing` | Only that a deleted topic takes no append |
| P166 | held in part | `own-groups-stop` | `closing` | Only that it holds back no retention, and then stops |
| P167 | held in part | `archives-are-whole` | `archives` | Two archives in folders. The recovery gives up nothing |
| P168 | held in part | `archives-are-whole` | `archives` | The age, but not the size or a deleted topic |
| P169 | held in part | `archives-are-whole`, `archives-outlast-buckets` | `archives`, `buckets` | Searches, and one step missing and one cut short |
| P170 | held in part | `archives-are-whole`, `archives-outlast-buckets` | `archives`, `buckets` | That a sound archive passes and a damaged one fails, but not what it names |
| P171 | held in part | `archives-are-whole` | `archives` | Not the renewal |
| P172 | held in part | `archives-are-whole` | `archives` | A reader, but no group or Kafka client |
| P173 | held in part | `archives-outlast-buckets` | `buckets` | A folder that cannot be made. No S3, and an archiver that exits is started again |
| P174 | held in part | `archives-outlast-buckets` | `buckets` | A search of every file for the plain bytes |
| P175 | held in part | `archives-outlast-buckets` | `buckets` | One copy between folders |
| P176 | held in part | `archives-outlast-buckets` | `buckets` | That a lost step is stored again, but not the claims |
| P177 | held in part | `producers-move-safely` | `relays` | No stranger advises a producer |
| P178 | held in part | `producers-move-safely` | `relays` | A split, and dead and frozen relays. No renewal or private topic |
| P179 | held in part | `acknowledged-is-stored`, `one-order`, `only-liars-accused` | all | Leaders are killed under load, but nothing shows that an executed block was then replaced |
| P180 | held in part | `slow-brokers-give-way` | `relays` | Within 10 s, on one site |
| P181 | held in part | `progress` | `relays` | A light load, and no jump to a checkpoint |
| P182 | held in part | `clients-come-back`, `stored-once-in-order` | `return` | A light load on wide links |
| P183 | held in part | `full-disks-drain` | `bursts` | Disks of 16 MiB. A traced build showed chapters giving up bundles there, but no check requires it, and sends may now be held first |
| P184 | held in part | `proofs-hold` | all | The events that are proved |
| P185 | not exercised | | | No gateway has users, and no id is unknown |
| P186 | not exercised | | | No server has an audit log |
| P187 | not exercised | | | No foreign or old cluster file |

## What the check found

- **P99 broke at cd5ca71.** `tallylab audit --with kcat --from 7` stored one record twice. Just after the outage, librdkafka hung up on its requests and sent them again in a new epoch. The likely cause is [an answer that was lost with its connection](bugs/kafka/renumbered-records.md), which was mended afterwards. It was a race, so later runs that held are weak evidence.
- **Beside P60.** With f members dead, and the stores of all five others cut from their siblings at once, every lane waited 4.0 s at cd5ca71. That was [a real bug](bugs/brokers/cut-sibling.md), which has since been mended.
- **The audit was wrong once.** `fewest-moves` took the moment after a penalty for rest, though lanes came back within a second. It now waits that long.

## Three checks that were loosened

Each was judged again against the wording of its row. None of the three rows was found broken.

- **P36: the wait after a penalty stays.** The old check was wrong. A description shows a penalty as over at once, while lanes are planned at the next review, up to half a second later, and the row sets no time for that. The check skips ten descriptions, which is about a second. `TestTheWaitAfterAPenaltyHidesNoMoveAndNoLastingImbalance` shows that needless moves in that time still count, and so do shares that stay uneven. If two workers join or go meanwhile, that step's moves are not counted, as in any step with two changes.
- **P60: the cut of all five members is restored,** after the cuts of one at a time. The row speaks of one store, but any honest process may be cut off, so the check was sound and had found a bug.
  - Seeds 1 to 3 of `--with siblings --duration 10s --rate 500` held at 0c89f8e with this change. That was before the last fix, and the bug depended on the moment of the cut, so the evidence for the fix is `TestCuttingAllSiblingsAtOnceCostsAboutASecond`. Seed 4 held at 779a03f, after the fix.
  - Seed 1 had a shorter cut, and its last events waited 2.1 s as random faults began again. The operation now ends with a rest. In seeds 2 and 3 no event waited over 1.4 s during any cut, on crowded cores where 0.5 s was usual.
  - The audit allows 2.5 s, so it cannot show "under a second". `TestOneFrozenStoreCostsUnderASecond` holds each single store to that in simulated time, and it also passed under rules 3.
  - Until the vote for rules 4, freezing a store at each of five members at once still pauses lanes for 1.5 s. That is beyond the row's one store, and no marked test shows it.
- **P70: the excuse stays, but is narrower.** The row says "anything that was lost", and its source, the comment on `ErrHistoryLost`, says blocks, as it did at 4f05465. So a reader that was told of a lost block may stop, though its topic lost no event. But the check excused every reader that ended after such a recovery, even one that began later and saw nothing. It now excuses only a process that had read before the recovery ended, which `TestOnlyAReaderThatRanBeforeALossMayBeToldOfIt` shows. Seed 8 of `--with loss --duration 20s --rate 500` held with it, and its one excused reader had seen block 202 where the cluster went on from 189. The check does not require such a reader to stop.

## The edits from d94c1eb to 6d6f4d5b loosened no check

A model that did not make them read them all.

- `one-map` is stricter, since it no longer skips what came before an upgrade.
- `upgrade` now goes from the fourth rules to the fifth, with stores from the start, since the first three take no sends. So the audit no longer tries an upgrade from the first rules, nor a member's first reading key.
- The lab's checker excuses moves from workers that a scenario makes slow or cuts off, and no earlier scenario does either. A doubt after a read that was cut short is now a problem in place of a violation, which fails the run too.

## The newer checks can fail

Each has doctored records in the audit's tests, and each failed on real processes. For 4f05465, today's audit was built against that commit.

| Check | Failed on | With |
|---|---|---|
| `readers-skip-nothing` | 4f05465 | Payments that another member could open were committed as rejected |
| `sends-span-topics` | 4f05465 | Acknowledged sends were no longer whole in the log. Its sends past the limits have failed only in doctored records |
| `rejections-stay-proved` | 4f05465 | A rejected event verified as plainly committed |
| `groups-begin-as-approved` | 4f05465 | Groups that were to begin at 0 and 40 began at 20 |
| `ledger-hides-nothing` | 4f05465 | A deleted group's ledger failed, and removed commits gave no error |
| `loss-is-told` | 4f05465 | Neither producer was told |
| `commands-keep-lines-whole` | 4f05465 | Part of a line was stored, and an interrupted `consume --count` exited with 0 |
| `kafka-stores-once` | 4f05465 | Records were stored twice, and out of order |
| `narrow-links-pass` | 4f05465 | Nothing was acknowledged over 1 Mbit/s, and nothing committed over 10 |
| `lanes-keep-flowing` | 4f05465 | A cut between siblings held lanes up for 3 s |
| `clients-come-back` | 4f05465 | Dead members' producers never appended. Paused clients did come back there, so `pauses` does not reproduce [that bug](bugs/clients/paused-client-never-returns.md) |
| `outages-cost-no-lane` | A planted fault | An outage counted twice towards a worker's silence. Merely not excusing it went unseen, since the brokers that were not frozen heard the workers |
| `silent-owners-lose-lanes` | A planted fault | Six times the session timeout |
| `clients-go-on` | A planted fault | `Run` gave up once |
| `lane-by-key` | A planted fault | Another seed for murmur2 |
| `one-map` | A planted fault | Descriptions gave an eighth of the version |
| `backups-are-whole` | A planted fault | A later run of `backup` succeeded without fetching. With the same fault, `restore` broke `progress`, as its topic was gone |
| `keys-open-no-more` | Two planted faults | `cert revoke` replaced no key, and every topic had the same key |
| `participants-are-named` | A planted fault | Producers compressed nothing. Its names, deletion and renewal have failed only in doctored records |
| `only-the-barred-is-passed` | A planted fault | A rejection passed the next event too |
| `own-groups-stop` | A planted fault | A group ended one event after its cut |
| `slow-workers-shed` | A planted fault | No worker said that it was behind, and events waited 22 s |
