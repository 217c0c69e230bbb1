# A member's removal took its archive off every list, and no approver saw that

**How it showed.** A topic listed the archive of a member whose archiver had stopped, so retention held 100 events. The table of `member remove` said only that the member was leaving. Afterwards the list was empty, and the events were erased.

**Cause.** A leaver is taken off all lists by the step that ends its vote, which is no proposal and has no table.

**Fix.** A removal or swap is refused while a topic lists the leaver's archive, and so is listing a leaver. `Propose` and `Approve` refuse under any rules, and brokers from the sixth. An expulsion must not wait, and its table has always shown the lists.

**Tests.** `TestAVoterLeavesOnlyOnceNoTopicListsItsArchive`. The tester's script now ends at that refusal.

**Cost.** One more vote before such a member leaves.

**Found by** an independent tester of earlier leads (a model), on real processes.
