# A group that a recovery made again went on as the deleted one

**How it showed.** A group was deleted and made again from offset 1, two members moved, and all of that was lost. The recovery [reinstated the changes](lost-ca-change.md), and the history showed the new start. But the group went on at the deleted one's offset 3, so its workers never got two kept events. `cluster history` also blamed the missing versions on the first rules. No release had this bug.

**Cause.** The recovery's first block jumps over the versions in between, so execution never saw the deletion. It took a group with the same name and topic for the same group.

**Fix.** Under the fourth rules, a block that changes a group's start deletes it and makes another, and `DeletedGroups` lists the first. `cluster history` says which versions came back as one.

**What is given up.** A group that was made again with the same topic and start leaves the configuration as it was. The recovery gives that change up, as it does any other, and the plan and the manual say so.

**A second try,** by another tester, found that two reinstated changes made the client list groups that execution never had, so that a real one's ledger read as empty. The client now joins the changes of one block, as execution does.

**Tests.** `recover-lost-moves.txtar` and `TestChangesThatOneBlockReinstatesMakeNoGroupThatNeverWas`.

**Cost.** None. No attempt failed.

**Found by** a tester, a model that did not write the code, on real processes.
