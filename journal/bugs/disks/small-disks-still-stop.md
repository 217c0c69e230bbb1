# Small or full disks can still stop appends or commits

**Open.** These are rows B1 and B2 of the list of known faults, which a model found by reading the journal. Each clause was reproduced, and has a marked test. None loses an event.

| What happens | Cause | Marked test |
|---|---|---|
| Bursts of large events stop disks of twice `retention_bytes` until a vote | New events get five eighths of a small disk. With a size of 16 MiB on 32, the 17.2 MiB that were kept took 21 to 23 of segments, and nothing had expired | `TestDisksOfTwiceTheSizeOutlastBurstsOfLargeEvents` |
| A group that holds one event of the first rules holds every topic's chapters | Those chapters have no seals, and all chapters share one floor | `TestAnEventOfTheFirstRulesHoldsNoLaterChapterOfAnotherTopic` |
| One honest broker with no reserve, beside f liars, stops joins and commits | Execution goes by f+1 brokers' word | `TestOneFullDiskBesideLiarsStopsNoGroup` |
| One member's joins take half of the reserve | A member may take as much as it leaves | `TestOneMemberTakesNoMoreThanAThirdOfTheReserve` |
| With no inodes left, one vote may free too few | Each chapter needs an extract for each topic in it | `TestOneVoteFreesDisksWithoutInodesHoweverManyChaptersHaveEveryTopic` |
| After a failed sync, a broker cannot start on a full disk that copies on write | It has no room to write the doubtful pages again | `TestABrokerStartsOnSuchADiskAfterAFailedSyncToo` |

[Earlier attempts](vote-frees-too-little.md) at the first only moved the size at which disks stop. One more let new events take three quarters of the room that is kept for mending, and was not kept. Each cell counts the runs of six that outlasted four bursts.

| Size and disk, in MiB | 4 on 12 | 8 on 16 | 16 on 32 |
|---|---|---|---|
| As it is | 6 | 0 | 0 |
| With that room | 5 | 0 | 1 |

No attempt was made at the other rows.

The third may have no fix. Its reports are the same as those of f+1 honest full disks beside liars that claim room. Going on there would use up the room that the vote to free them needs. A lower share for the fourth would also cut what one honest member can commit when it alone can drain a group.
