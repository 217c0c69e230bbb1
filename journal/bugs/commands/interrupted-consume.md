# An interrupted `consume` exited with 0

**How it showed.** A signal left `--count`, a group's `--until-end` or a failing `--exec` undone, and the exit code said that all was done.

**Cause.** Any error was dropped once a signal had come, and a batch's failure was kept only if it was the first reason to stop.

**Fix.** A signal is the usual end only of a stream with no other end. The first failure of a batch is kept apart, and decides the exit code.

**Tests.** `interrupted-count.txtar`, `interrupted-until-end.txtar` and `interrupted-failing-exec.txtar`.

**Cost.** None. No attempt failed.

**A second try** found another way to a false success. If its group was deleted and made again between two looks, as while the command was paused, `--until-end` compared the new group's
offsets with the old ends. It then took the work for done, or panicked if the new topic had more lanes. It now notes the group's id first, at the cost of one request, and ends with an error if that changes.
`TestUntilEndIsNotReachedByAGroupThatWasMadeAgain` failed in both ways. Under the first rules, which give no such id, only a change in the number of lanes is seen here.

**Found by** the models that reviewed the third release.
