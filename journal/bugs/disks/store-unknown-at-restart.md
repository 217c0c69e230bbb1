# A listed store was "not found" just after its broker restarted

**How it showed.** `store safe-to-stop --wait` ran at once after the broker's restart. In 5 of 12 tries it exited with 2, and said that the store was neither listed nor connected. That stopped scripted upgrades.

**Cause.** The command goes by the broker's own list of stores, and a broker that is starting may not have reached the configuration that lists this one.

**Fix.** While the broker is recovering, a store that it does not know is not safe to stop, so `--wait` goes on waiting. The tester's script then had a yes in 36 of 36 tries.

**Test.** `TestAStoreIsNotCalledUnknownByABrokerThatIsStarting`.

**Cost.** A mistyped address is reported only once the broker has recovered.

**Found by** a tester, a model that did not write the code, on real processes.
