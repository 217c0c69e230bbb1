# A crowd's bound on dials was raised from 132 to 198

An independent reviewer of the tests' history (a model) found it.

**How it showed.** 71bd062d replaced the bound in `TestOnlyAFewOfACrowdSearchWhileAllRelaysAreSlow`, and gave no reason. With the old bound back, the test counts 140 dials against 132.

**The cause.** The old bound was wrong. It allowed 66 producers to try the two other slow relays, but it counted dials of every relay. A trace of each dial shows exactly 132 to the three slow ones. The other 8 are third tries, two seconds in, of relays inside the brokers. Those are not slow, so a producer is right to try one. The old test passed only while every third try came just after its 2.5 s had ended.

**The fix.** The bound of 132 is back for the relays that it was worked out for, beside the later bounds on how many producers search and how often. The product is unchanged, so it costs nothing. No attempt failed.
