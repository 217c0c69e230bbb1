# A reader missed each of its turns, and stopped readers passed the bound on memory

An independent reviewer of the journal (a model) found it.

**The turns are fixed.** A turn of 2 s could begin and end between two fetches of a reader that fetches seldom. It now lasts until the reader has had events, or 15 s longer. `TestAReaderThatFetchesSeldomGetsItsTurn` failed before. Others can wait that much longer.

**The memory is fixed.** A reader that keeps up takes no room, so if it stopped, its streams went on filling for 5 s. Now all of a user's readers divide one fetcher's credit among their lanes. Credit that was given cannot be taken back, so the gateway also weighs the readers that have no room, and closes the largest once they hold 256 MiB. `TestReadersThatKeptUpAndThenStopHoldBoundedMemory` failed before.

**Attempts that failed.** Closing alone left up to 5,400 MiB, in frames that had come and were not yet verified. Dividing credit within each client left 1,160 MiB with eight clients. The first readers of a crowd also got too much, so one that is opening now counts for 32 lanes.

**Cost.** Among many readers, a lane starts with less credit, and gains more as it is read. Speed was not measured.
