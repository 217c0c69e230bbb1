# With few archives listed, liars could release events

**How it showed.** With up to 2f archives listed, a topic past its size waited for at most f claims, which could all be false, while an honest archive was behind.

**Cause.** It waited for all but f, and at least one.

**Fix.** From the sixth rules it waits for at least f+1, or for all if fewer are listed. So if any listed member is honest, an honest archive has each event that goes. Refusing short lists was not chosen: a topic with one archive is safer than one with none.

**Tests.** `TestPastItsSizeAStepWaitsForAllButFArchivesAndForAnHonestOne`, which also holds the fifth rules to their old counts.

**Cost.** With at most 2f listed, fewer dead archives suffice to hold a topic past its size.

**Found by** a model that read the journal for admitted faults.
