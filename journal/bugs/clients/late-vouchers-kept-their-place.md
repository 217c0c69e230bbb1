# Sources that sent at once and vouched late kept a worker's commits behind

**Found by** a model that attacked real processes.

**How it showed.** Seven workers took 2,000 events/s from five honest brokers, whose links had 10 MB/s where 6.3 were needed. Two liars sent events at once, and held each voucher for 9 s. After one pause of 2 s, commits were 22 to 25 s late and falling behind, and healthy workers lost lanes. `501efc81` did the same.

**Cause.** A worker that was short of room ranked its sources only by the events that they had sent. So the liars stayed, and each honest spare went after a commit. The next had to send all uncommitted events again, which kept the links full.

**Fix.** A source that has owed a voucher for a second, which another has given, ranks last. It stands in for no other, in a race or for a commit.

| Build | Oldest uncommitted event, s | Lanes lost |
|---|---|---|
| It only stands in for no other in a race | 16.7, 8.5 and 17.4 | 4, 3 and 2 |
| The whole fix | 8.4, 8.1 and 8.1 | 1, 0 and 0 |
| Before, beside liars that send nothing at all | 7.0 | 7 |
| Before, beside two that vouch at once | 3.1 | 0 |

So liars that vouch 9 s late now keep commits about as late as silent ones do. The one lane moved for load, and I did not trace it.

**Tests.** `TestSourcesThatLeadButWithholdVouchersPushOutNoRival` and `TestASourceThatKeepsAVoucherRanksLastAndStandsInForNoOther`.

**Cost.** An honest source whose vouchers queue for a second goes first, however much it has sent. That was not measured.

## What is still open

Vouchers that come only 2.5 s late do as much harm as before, and delay delivery more. These are with the whole fix, in four runs, and before it in three.

| Build | Oldest uncommitted event, s | Delivery's typical p99, s | Lanes moved for load |
|---|---|---|---|
| Before | 11 to 12 | 0.9 to 1.5 | 1 to 12 |
| The fix's first part alone | 9 to 12 | 2.3 to 3.3 | 2 to 25, and up to 7 more were lost for stalling |
| The whole fix | 10 to 13 | 2.1 to 3.2 | 0 to 20, and none was lost for stalling |

The fix stays, since without it such liars could keep commits behind with no bound. This case has no marked test yet.
