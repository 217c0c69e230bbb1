# Each checkpoint waited for the stores by itself

**Found by** a model, from the records of a run on 268 machines.

**How it showed.** After a loss of power, one voter's events waited over 512 ms for execution for 16 s, while its loop was a third idle. Its member then served almost no worker. Three unwritten checkpoints are the only wait that fits, but they had no gauge, so that is inferred.

**Cause.** A checkpoint must wait for the vote log, and for every write that the stores have under way. That wait began only once the checkpoint before was on disk. So each took the slowest store's whole queue, and in a backlog they are due every 300 to 500 ms. Execution stops at three.

**Fix.** The wait begins when the checkpoint is taken, and runs beside the writing of earlier ones. [The fourth pass](../../decisions/room-in-the-voter.md#what-still-stands-in-the-way) had left this alone, because the wait also settles which bundles count as kept. But it still covers every bundle of the chapter, and a later wait can only make the voter write a chapter that it might have left as a gap. `checkpoints_unwritten` shows the queue.

I did not raise the bound to 16, as a trial had. That holds more chapters in memory, and only rides out a burst. A voter whose own disk needs longer for a checkpoint than they are apart still falls behind.

**Test.** `TestCheckpointsWaitForTheStoresTogether` has waits of 600 ms. Its 15.1 s of blocks took 19.2 s, with stops of 241 ms, and now take 15.1 with none.

**Cost.** None is known. A later run on quieter hosts did not have the fault: the mean wait for execution was at most 86 ms. Its voters used two cores, with a flat profile: 13% system calls, about 15% execution, 10% allocation, 9% the scheduler and 5% signatures. Nothing there was worth cutting.
