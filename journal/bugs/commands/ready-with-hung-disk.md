# A hung disk passed `/ready`, and `status` missed a relay and a paused copy

**How it showed.** A broker answered `/ready` with 200 through 43 s of hung syncs, since it still executed the others' blocks. `status` showed nothing of a relay that reached no broker, or of a broker that had no room to copy given-up events.

**Cause.** Each account of health had its own sources. Nothing timed a disk's calls, only a relay's probe knew of its links, and only a broker's log knew of the copy.

**Fix.** Each broker, store and relay has one list of its problems. Its probe and its metrics read that. A broker sends the list in its status, a store sends it through its broker, and a standalone relay gives it to any caller on a channel of its own. The list has three kinds, none of which is the cluster's, so a liar can use it only against itself. A disk is hung once any call to it has lasted 10 s.

| Option | Why not |
|---|---|
| Go by the typical time of a sync | It changes only when a sync returns |
| Time only the vote log | Bundles, checkpoints and the state folder can hang alone, and a store has no votes |
| Have a hung broker say that it is recovering | It is not, and a recovery's commands go by that state |
| Have brokers say which relays they do not hear | It takes a quorum's word to be safe from liars, which misses a relay that reaches three or four of seven |
| Put a relay's list in its first frame to a producer | The console and many operators have no producer's role |

**A regression that was avoided.** `TallylogStalled` fires only for a ready broker, so a hung disk would have gone from a critical alert to a warning after ten minutes. `TallylogDiskHung` is critical after one.

**Tests.** `TestABrokerWhoseSyncsHangIsNeitherReadyNorCounted`, `TestARelayThatIsCutOffFromTheBrokersIsAProblem`, `TestABrokerSaysWhileItHasNoRoomToCopyWhatWasGivenUp`, and a case of `TestEveryAccountOfHealthIsTheSameAndTrue`. That test's store which can dial only its broker now shows its own word too. On real processes, the probe failed at the first look after 10 s. A relay whose packets were dropped was named from about 8 s on, until its stream closed at about 28 s.

**Cost.** Each call to a disk takes a lock twice, which was not measured. `status` dials each relay twice. It still knows only of relays whose streams are open, so one that stays cut off is left to its own probe and alert, like one that was stopped. Brokers could remember closed streams' addresses, but every operator would then go on dialling machines that had been given up.

**What is open.** So `status --check` passes again about 30 s after a relay has lost every broker, while that relay still runs. The marked `TestARelayThatStaysCutOffStaysAProblem` shows it. One that still reaches two brokers of four stayed named for all of a 40 s cut.

**Why it stays open.** A relay is in no configuration, and nothing retires one but stopping it. Brokers see the same silence whether it was stopped for good or cut off, so nothing that the cluster holds today tells the two apart. Each way to tell them needs more than a small change.

| Option | Why not yet |
|---|---|
| Keep naming every relay that has gone | Each one that was retired, or moved to another address, would fail `status --check` for ever |
| Have a relay say goodbye when it is stopped | One that was killed, lost with its machine or is of an earlier release says none. Only a new command could clear its alarm |
| Remember the addresses, dial them, and name only those that answer with a problem | It would pass the marked test. But operators would dial addresses that were given up, and a relay that is cut off from them too would still pass for retired |
| List each member's relays in the configuration, as its stores are | This is the whole cure, since the member then says which should run. It needs new rules, and a step whenever a relay is added or removed |

Meanwhile the relay's own `/ready` fails. `status` also names a member that has stores and no standalone relay left.
