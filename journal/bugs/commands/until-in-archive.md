# A read that began in the archives ran past its end

An independent tester of archives (a model) found it.

**How it showed.** `consume --since T1 --until T2` printed events from after T2, if retention had passed T2. With `--offset -1000` it printed none of 200. Both exited with 0.

**The cause.** The command raised each lane's end to its start, so that a count for the progress bar would not be negative. It took the oldest kept offset for that start, though the read began before it. For `-N` it subtracted the kept start from an end below it, which wrapped round.

**The fix.** The end goes to the reader unchanged, and only the count is clamped. If the last N events are not all kept, the command asks where the archives begin, and counts back as far as that.

The same flags took `+5s` for five seconds ago. They now refuse it.

**Test.** `until-in-archive.txtar` fails without the fix. So does `reads-agree.txtar`, which compares six ways of reading with a plain model of the log, over seeded starts and ends. Its history has no event that a vote rejected. Both of the tester's cases pass.

**Cost.** One more query for such a read, which needs a quorum and the archives.

**An attempt that fell short.** At first `-N` reached into the archives only with `--until`. An independent tester of the fix (a model) showed that `--until-end` then gave none of the same 200 events. `group create` also counted from the present end, though it had a cut. Every read and new group now counts alike.
