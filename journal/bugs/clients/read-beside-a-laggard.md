# A read fails though f+1 brokers have its events, if one is behind

This is row 3.11 of the list of known faults. It is open, and no fix was tried.

**How it showed.** Three brokers of seven were up, and all had a topic's ten events. One had been paused while another topic grew. `consume --offset 0 --count 10` printed nothing, and said that too few brokers had answered.

**Cause.** Without a quorum, a read starts from an outline of the topic on which f+1 brokers agree. An outline includes the height, so brokers at different heights never agree, even about a topic that has not changed.

**Test.** `TestAReadCanStartFromFPlusOneBrokersThoughOneIsBehind` is marked. It asks only for the outline, so a fix that reads without one needs another test.
