# kafka-python committed records that its fence had refused

**Closed** by [counting a fetch for its caller](../../decisions/kafka-callers.md), with no epoch header. The code and tests that are named below are gone.

**How it showed.** A kafka-python consumer was paused with a backlog. Another took its lanes, settled one record in a shared database, and was killed. The first woke, joined again and handed out its kept answer, which the fence rightly refused. It then settled later records and committed them, so 199 of 840 payments were committed and never settled. Nobody got an error.

**Cause.** While the program is on a kept answer, the client fetches the same offsets in the new epoch, and then drops them. They counted as served, so going on from the kept answer's end [did not end the epoch](kafka-kept-answer.md). The manual also told a program only to skip such a record.

**Fix.** A lane's first answer in an epoch has at most one record, so a client that goes on from a longer kept answer passes what was served, and is sent back. That cannot show a kept answer of one record. So a client whose fetches look like kafka-python's first gets no record at all: if it has no kept answer, it asks for the same offset again. Neither depends on knowing that the client was a member before. If the gateway does not know that, it takes the jump for a seek, which is refused or listed as rejected.

At first kafka-python was told from kafka-go only by its asking for a fetch session, so one with `enable_incremental_fetch_sessions=False` got no empty answer. It also names no log start, where kafka-go names 0, and the gateway now goes by either.

The manual and the examples now seek back to a record that they skip. The manual also forbids settling above the database's next offset.

**What is left.** Another client that both keeps answers and drops its read-ahead could hide a kept answer of one record. None is known. An empty first answer for all would close that, but kafka-go takes an early one for a broken connection. That record can then be [credited to the wrong epoch](kafka-commit-in-other-epoch.md), and the marked test of that bug makes just those requests.

**Test.** `TestReadAheadDoesNotHideThatAConsumerGoesOnFromAKeptAnswer`. On real processes the same fault lost 199 payments before the fix, and none after it, with a program that does not seek back.

**Cost.** Each epoch takes one more fetch, or two for kafka-python. A consumer with a kept answer is sent back where it used to go on, and so handles those records again. A seek forward just after an epoch's first record needs `--allow-skips`, where it could fall within the first answer before.

**Found by** a tester, a model that did not write the code, on real processes.
