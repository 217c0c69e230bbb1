# A read failed though f+1 brokers had its events, if one was behind

An independent tester of reads (a model) found it.

**How it showed.** Three brokers of seven were up, and all had a topic's ten events. One had been paused while another topic grew. `consume --offset 0 --count 10` printed nothing, and said that too few brokers had answered.

**Cause.** Without a quorum, a read starts from an outline of the topic on which f+1 brokers agree. An outline includes the height, so brokers at different heights never agree, even about a topic that has not changed.

**Fix.** If no f+1 outlines are equal within 250 ms, the client takes what f+1 have in common: the topic, its splits and the last recovery. It takes their lowest starts, so that a liar can make it skip nothing. It takes their ends only if they are equal, so `--offset end` and `--offset -N` otherwise wait for a quorum. Brokers are unchanged.

**Cost.** Such a read stops with `ErrHistoryLost` if a recovery later casts doubt on the highest of those blocks, since it has no ends to compare.

**Tests.** `TestAReadCanStartFromFPlusOneBrokersThoughOneIsBehind` failed before the fix. `TestOneBrokerCannotMoveAReadsStartThroughACommonOutline` guards it.
