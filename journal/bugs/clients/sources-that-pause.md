# A worker changes its spare at each pause, and keeps sources that pause together

**Open.** Both were found by a model, in tests of the choice of sources, when [the standby](../../decisions/standby.md) replaced the standing spare. Neither loses or changes an event.

| How it shows | Cause | Test |
|---|---|---|
| Every broker stops for 60 ms in each 400. In 5 s a worker adds 35 to 44 sources, of which 9 to 12 must begin on its lanes. It used to add under 7, and to keep up to five | A spare goes after 100 ms without a holdup, and the next pause needs one again. The standby is new | `TestWorkersDoNotChurnWhenEverySourcePausesOften` |
| A worker's three sources all stop for 15 ms in each 20, at about the same moments. It never leaves them, and its events wait up to 15 ms longer | Sources are timed only against each other. The build before the standby did the same, for 5 seeds of 42 | `TestSourcesThatStutterTogetherAreLeftInSeconds` |

**Tried for the first.** A stay of 300 ms cut the changes by a third, and cost 0.4 copies. A limit of one or two starts a second raised the p99 from 64 ms to 285 and 176 where brokers lag in spells. A stay of 2 s is the old rule, which kept 4.8 copies.

**Not tried for the second.** The idle brokers' heights would show it, but they come only about once a second.
