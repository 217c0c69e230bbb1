# A group that started at the end missed events of its second topic

**How it showed.** Under load, `group create --topic orders --topic cancels --offset end` made a group that got an order and never its cancellation. In one run of two, keys got their events 24, 26 and 27. Nothing said that any was missing.

**Cause.** The command, like a Kafka gateway with `--unknown-groups end`, asked for each topic's ends in turn, so the second topic started a few blocks later than the first.

**Fix.** Both use `CutNow`, which takes one block time from the cluster, and finds every topic's offsets for that. The machine's own clock has no part in it. `--since` was always of one moment. A count of events, or the oldest kept ones, cannot be, and the manual now says so.

**Tests.** `TestAGroupOfSeveralTopicsStartsAtTheirEndsOfOneMoment` and `TestUnknownGroupOfSeveralTopicsStartsAtTheirEndsOfOneMoment` fail without the fix.

**Cost.** A few more requests when such a group is proposed.

**Found by** an independent tester of groups over several topics (a model), on real processes.
