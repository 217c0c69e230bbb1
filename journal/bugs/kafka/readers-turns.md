# A reader missed each of its turns, and stopped readers pass the bound on memory

This is row K9 of the list of known faults. An independent reviewer of the journal (a model) found it.

**The turns are fixed.** A turn of 2 s could begin and end between two fetches of a reader that fetches seldom. It now lasts until the reader has had events, or 15 s longer. `TestAReaderThatFetchesSeldomGetsItsTurn` failed before. Others can wait that much longer.

**The memory is open.** A reader that keeps up takes no room, and if it stops, its streams go on filling for 5 s. Sixty such readers held 1,386 MiB in `TestReadersThatKeptUpAndThenStopHoldBoundedMemory`, which is marked. A shorter wait would bound nothing. It needs one budget that all readers' fetchers share, which was not tried.
