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

**Cost.** Each call to a disk takes a lock twice, which was not measured. `status` dials each relay twice.

## A relay that stayed cut off

**How it showed.** `status` knew only of relays with open streams. So `status --check` passed again about 30 s after a relay had lost every broker, while that relay still ran.

**Cause.** A relay is in no configuration, and nothing retired one but stopping it. Brokers see the same silence whether it was stopped for good or cut off.

**Fix.** Under version 7 of the rules, execution remembers each standalone relay whose stream closed by itself, or at a recovery. `status`, `doctor` and the console name it until it opens another stream or is retired. A relay that is stopped in good order retires itself, so stopping one is still all that it takes. For one that was killed or lost, an admin of its member runs `relay retire`, which the problem's text spells out. Relays of earlier releases cannot run under these rules. One that the vote stops, or that was stopped in the 30 s before it, is named too. A relay is not remembered if its certificate was revoked while its stream was open, or if its member is banned or has no seat. Each member has at most `max_streams` entries, and the oldest gives way.

| Option | Why not |
|---|---|
| Keep naming every relay that has gone | Each one that was retired, or moved to another address, would fail `status --check` for ever |
| Only the goodbye, or only the command | A relay that was killed says no goodbye. With the command alone, stopping a relay as the manual says would leave an alarm |
| Remember the addresses, dial them, and name only those that answer with a problem | A relay that is cut off from the operator too would still pass for retired |
| List each member's relays in the configuration, as its stores are | It needs a vote whenever a relay is added or removed, and no running cluster has listed any |

**Tests.** `TestARelayThatStaysCutOffStaysAProblem` has lost its mark, and goes on to retire the relay. `TestARelayThatIsStoppedInGoodOrderIsNoProblem`, `TestASilentRelayIsRememberedUntilItIsBackOrItsOwnMemberRetiresIt` and `TestAMemberHasNoMoreSilentRelaysThanItMayHaveStreams` are new. The script `upgrade` used to wait until the relay that the vote had stopped was forgotten. It now sees that relay named, and starts it on the new release.

**Cost.** A relay takes one ordered request to stop, or 2 s if the cluster does not answer. One that is stopped in good order by mistake is not missed. A recovery from a backup can bring back a relay that was retired since. Brokers' metrics do not count silent relays, which have their own alerts.
