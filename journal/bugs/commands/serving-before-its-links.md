# A store showed as serving before its links were up

**How it showed.** `TestScripts/stores` failed about once in 65 runs, on idle cores only. For up to 0.3 s after a vote had listed a store, `status` called it `serving` while its links were down. `doctor` then left out the relays without a word, and `status` said "only 4 brokers are sound, and writes need 3".

**Cause.** A store's state was its broker's word alone. A store that had yet to hear that it was listed had dialled nobody, and so reported no link as down.

**Fix.** Such a store reports every link as down. Its broker marks it as new for ten seconds, in which `status` shows it as `linking` unless all its links to voting members are up, both ways. The mark ends by time, since otherwise one liar could keep every store from showing as `serving`. `doctor` fails the check of relays when it cannot make it, and a quorum that lacks only links is described so.

**Tests.** `TestANewStoreServesOnlyOnceItsLinksAreUp`, `TestAStoreThatHasJustBeenListedClaimsNoLinks` and `TestAQuorumThatLacksOnlyLinksIsCalledSo`. The script still waits for a healthy `status` before `doctor`, since a broker that has yet to apply the list reports on the old servers.

**Cost.** One more state for scripts to know.

**Found by** CI, and traced by an independent tester (a model).
