# A read of an old archive ended early, and succeeded

**How it showed.** `consume --archive` on an old copy printed 30 of a topic's 91 events. With a `--since` past the copy's head it printed none. Both exited with 0.

**Cause.** A read took the head for the topic's end. Only `--until` and `verify` looked at the head's time.

**Fix.** A read fails if the head is short of its start time or of any lane's end, and it must have an end. `--to-head` makes that the head, and prints its time. In Go, `Archive.Head` returns that time and those ends, so a program reads exactly as far as it has accepted. `UntilEnd` does not count as an end, since one span may be given to a client and to an archive alike.

`--offset N` names a start in every lane, and most lanes are shorter than the longest. So with `--to-head` it fails only if no lane has come that far.

`prove event --key` at first needed no flag, since a proof holds however old the head is. But the command never chooses among a key's events, and on an old copy it chose one of two and succeeded. So it needs `--to-head` too, unless `--offset` names the event.

| Not chosen | Why |
|---|---|
| To accept a head of the last ten minutes, as `verify` does | The read would still lack up to ten minutes of events, and succeed |
| An option of `OpenArchive` that accepts any head | The program would never see the time that it had accepted |

**Cost.** Scripts that read an archive with no `--until` need the flag. The scripts that show earlier faults of archives were run again with it added.

**Tests.** `TestAReadFailsIfTheHeadDoesNotReachItsStartOrItsEnd`, `TestAReadOfAnArchiveNeedsAnEndAndUsesOnlyATrustedIndex` and the script `archive-old-head` fail without the fix. `TestAnIdleOrUnlistedTopicsLastStepsGoAtTheirAge` had demanded the wrong answer, an empty read from after an archive's unlisting, and now demands the error. `TestAReadHasExactlyItsOffsetsOrTimes` no longer asks for offsets past the head.
