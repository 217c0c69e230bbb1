# One quick answer could make a producer leave a sound relay

**How it showed.** `TestNoRelayTakesASiblingsProducersWhileItsOwnBundlesQueue` failed once other changes had moved its timing. It then failed in 4 seeds of 16, and in 2 of 16 on `0b27131f`. No relay had sent a producer away.

**Cause.** A producer whose results are slow asks the brokers, and blames its relay if they answer far sooner. Brokers that hold none of the relay's bundles just then answer at once, however slow they are. With results at 410 ms, one answer took 69 ms where others took 110 to 260. The delay that brokers state should have made up for that, but it needs f+1 members that send.

**Fix.** It takes two such answers in a row. None of 32 seeds fails.

**Cost.** A producer leaves a relay that is slow only for it after 2.5 answers on average, where it took 2. The most is still [three](slow-relay-kept.md).
