# A large group's rarer commits passed for the work of hostile workers

**How it showed.** On [the worst day at full size](../../decisions/spool.md#on-separate-machines), the lab never counted hostile workers as contained. Up to a quarter of the lanes had an event uncommitted for a second, in a sawtooth of 9 s, while delivery's p99 was 150 ms.

**Cause.** The check was wrong. A group of 500 workers or more has them commit every 1.25 s, give or take a quarter, to spare the voters' signature checks. Lanes are marked every 500 ms and the lab looks about every 530 ms, so the two drift past each other once in 9 s.

In the model, with no hostile worker and every event handled in 200 ms, the old check found these parts of 1,024 lanes late.

| Workers | Late by the old check | Late in commits, by the new one |
|---|---|---|
| 200 | None | None |
| 880 | 6% to 39%, in a sawtooth of 9 s | None |

**Fix.** Hostile workers are contained once 95% of lanes are on time by each of two counts.

1. **Commits.** A lane that a hostile worker holds, or has held since it was last on time, still has one second. Any other has as much more as its group waits longer to commit, which is nothing up to 200 workers and at most 938 ms. The lab has its own copy of that rule.
2. **Deliveries.** That allowance could hide late handlers. So honest workers also count the lanes with an event that was appended a second ago and is in no call yet. Those are added to the lanes that hostile workers have made late.

The second count leaves the wait for an owner's first call to the first. It goes by the brokers' calendar, which was within 57 ms of the lab's clock on separate machines.

**Option that lost.** Commits every 500 ms would pass the old check, but cost the voters 2.5 times the signature checks, and no event would be handled sooner.

**Tests.** `TestOnlyHonestLanesOfALargeGroupHaveLongerToCommit`, `TestALaneIsUndeliveredFromASecondAfterItsEventWasAppendedUntilItsCall` and `TestRoguesAreNotContainedWhileOtherLanesReachTheirHandlersLate`.

**Found by** the run at full size.
