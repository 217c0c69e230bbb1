# One broker froze lanes by feigning a need of credit

**How it showed.** A hostile source withheld a lane and said that its next event needed more credit. The consumer then took the lane to be waiting for itself, added no spare, and the lane stopped for good.

**Cause.** One starved track excused the whole lane. A source could stay starved in two ways. It could keep every loan by asking for a byte more now and then, which renewed the loan's term. Or it could overstate the cost of a head without bytes, which then counted against its share for ever.

**Fix.** A lane is excused only while the consumer itself has events to take, or while f+1 sources say that they wait for credit (`heldBack` in `client/fetch/credit.go`). Asking for more does not renew a loan. What a source claimed to be ahead is forgotten once its last head is verified.

**Test.** `TestOneBrokerCannotStopAWorkersLanesBySayingThatItNeedsCredit`.

**Cost.** A lane that truly waits for a loan may get a spare, until f+1 sources have asked for it. Speed was not measured.

**The simulator does not catch this.** I tried a lie that overstates a head and then feigns a need. With the fix taken out, none of the 13 seeds among 3,000 that paired it with digests failed, so I did not keep it.

A second reading found no other way to claim this excuse. Dripping sources had a like one, which [the bug of narrow links](../clients/large-event-never-delivered.md) records.

**Found by** the models that reviewed the third release.
