# The sweep heard of a spool's damage up to a second late

**How it showed.** In `TestABacklogOfTenTimesTheSpoolsMemoryDrains/after_its_files_are_damaged`, the group handled 2.992 times what arrived, where 3 is asked for. That began when a field was added to an unrelated message. Another seed had missed the goal before.

**Cause.** A spool gives up its files at the first bad read, and only the next survey told the sweep. In one trace, a member's two stores lost their files within 0.2 s, and the survey fell between them. The sweep read the bundles for half of the lanes for 0.9 s, and then read the same bundles again for the rest. It also took what it had sent in the last 4 to 8 s for held, though that was lost too.

**Fix.** A spool tells its voter of the loss at once. The sweep drops its passage, forgets what it has sent, and goes on after a new survey. A voter of the last release ignores the message.

| Events handled over events that arrive | Seed 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| `62d17169` | 3.49 | 3.49 | 3.49 | 2.99 | 3.85 |
| Before | 2.99 | 2.81 | 3.49 | 2.99 | 3.85 |
| **With the fix** | 3.21 | 3.84 | 3.13 | 3.49 | |

A first form of the fix, which differed only in the order of tasks at the start, had 3.12 to 3.85 in ten seeds, with a mean of 3.46. The case is sampled every half second, so the worst of them are one sample from missing the goal. With no damage it has 4.98. In a trace with the fix, each member's sweep went through the backlog once, without a rest, in 2.3 to 3 s.

**Cost.** Each loss brings one more survey, and the steps that are under way may be fetched twice.

**Test.** `TestWhatASpoolLosesIsSweptAgainAtOnce` checks the sweep. Only the simulated case covers the message from a store.

**Found by** the simulated test, and traced by a model.
