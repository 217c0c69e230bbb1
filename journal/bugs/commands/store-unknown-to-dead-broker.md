# `store safe-to-stop --wait` gave up while the broker restarted

**How it showed.** It exited with 2, and said that a draining store was neither listed nor connected.

**Cause.** Only its broker knows of an unlisted store. [An earlier fix](../disks/store-unknown-at-restart.md) covered a broker that was starting, and not one that was down, or that voted before the store had dialled again.

**Fix.** While the broker does not vote, the answer is no. With `--wait`, a store must be unknown to a voting broker for 6 s before that is an error.

**Test.** `TestAStoreIsNotCalledUnknownWhileItsBrokerIsDown`.

**Cost.** With `--wait`, a mistyped address is refused 6 s later.

**Found by** an independent tester of the operator's tools (a model), on real processes.
