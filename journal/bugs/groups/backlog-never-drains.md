# At the full load, a group that fell behind never caught up

**How it showed.** At 400,000 events/s on separate machines, a group that started 15 s late got 180,000 to 335,000 events/s, and fell ever further behind. An outage of 5 s did the same. No liar was needed.

**The cause.** A lane that was 2 s behind was no longer gathered, and a store reads one lane's events from its bundles more slowly than it takes events in.

**The fix.** [The spool and its sweep](../../decisions/spool.md), which also says what remains.

**Test.** `TestALateGroupCatchesUpThoughScatteredReadsAreSlow`, which handles 0.35 of what arrives at `00f8e015`, and `TestABacklogOfTenTimesTheSpoolsMemoryDrains`.

**Cost.** While a lane is late, members that feed no owner of it gather it too.

**Found by** runs of `scenarios/late.toml` and `brief-day.toml` on 268 machines.
