# `safe-to-stop` said yes beside a store that was cut off

**How it showed.** A firewall cut a member's only store off from the other members, and not from its broker. `safe-to-stop --wait` for another member said yes within a minute, in 10 of 13 runs, and appends then failed. An empty name got a yes too, once a seat was closed.

**Cause.** Health knew only the links that carry votes. It saw a cut in those that carry events by the age of the last executed block, and a broker that gets no events keeps up while none are sent, and after each jump to a checkpoint. A closed seat's name is empty. `Status.SafeToStop` said yes for any unknown id.

**Fix.** Each store, or broker without stores, already keeps a connection for pulls to every other member's. It now says which of them are down. Two members count as linked only if some pair of their servers reach each other both ways. A store that n-f others cannot reach shows as `unreachable`, and one that reaches too few members is not ready. `store safe-to-stop` counts the links again without that store, since its siblings may be the ones that are cut off. Unknown names and ids are refused.

**Tests.** `TestAMemberWhoseStoreIsCutOffIsNeverASpareFault`, three cases of `TestEveryAccountOfHealthIsTheSameAndTrue` and `TestItIsNotSafeToStopABrokerThatIsNotKnown` failed before. `TestAStoreMayNotStopIfOnlyItReachesAMemberThatIsNeeded` and `TestNoNameIsNotThatOfAnEmptySeat` are new too. On real processes, the answer stayed no for two minutes in three runs of three.

**Cost.** A status has a few more bytes for each link that is down. A restarted server counts up to a quarter of a second later, once the others have dialled it. A silent cut takes about 4 s to show, and servers of earlier releases report none.

**A gap in the fix.** A tester of it (a model) cut off one of a member's two stores. With another broker down, too few said so to blame that store, and `status` showed no problem of it. Any such link that is down between sound members is now a `link` problem (`TestACutToOneOfTwoStoresIsAProblem`).

**Not chosen.** Distrusting a broker after a jump until it has executed another member's bundle would have missed a cut in an idle cluster, and delayed every rolling restart there.

**Found by** an independent tester of the operator's tools (a model), on real processes.
