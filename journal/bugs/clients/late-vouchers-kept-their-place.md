
## What is still open

Vouchers that come only 2.5 s late do as much harm as before, and delay delivery more. These are with the whole fix, in four runs, and before it in three.

| Build | Oldest uncommitted event, s | Delivery's typical p99, s | Lanes moved for load |
|---|---|---|---|
| Before | 11 to 12 | 0.9 to 1.5 | 1 to 12 |
| The fix's first part alone | 9 to 12 | 2.3 to 3.3 | 2 to 25, and up to 7 more were lost for stalling |
| The whole fix | 10 to 13 | 2.1 to 3.2 | 0 to 20, and none was lost for stalling |

The fix stays, since without it such liars could keep commits behind with no bound. This case has no marked test yet.
