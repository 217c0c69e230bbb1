# A vote for new rules did not wait for stores

**How it showed.** All brokers were upgraded, and two members' stores were not. `status` advised the vote, which took force at once. Those stores stopped, and so did writes. With an empty seat, the advice also ended in a blank name.

**Cause.** A broker reported only the rules of its own build.

**Fix.** A store tells its broker which rules it has, and the broker reports the least of its own and its connected stores'. So the vote waits for that member, and `status` shows its earlier rules.

**Tests.** `TestAVoteForNewRulesWaitsForStores`. The tester's script now waits for the vote until it gives up.

**Cost.** None. A store that is down at the vote is not waited for.

**Found by** an independent tester of upgrades (a model), on real processes.
