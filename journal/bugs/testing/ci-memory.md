# CI nearly ran out of memory

An independent reviewer of the tests (a model) measured it.

**How it showed.** `.ci/run` peaked at 99 GB of 125, and later at 118.

**The cause.** The 300 seeds ran in one process for each core. Each grew to about 2 GB, and at idle priority all 32 lived for five minutes, which took 68 GB. The simulator's largest tests, of up to 10 GB each, all ran at once beside them.

**A wrong guess.** I first blamed only those tests, which sum to 44 GB, and the worst day. Running three at a time, with earlier collections, brought them to 15 GB together, and left the peak where it was.

**The fix.** The seeds now follow those tests, in four processes. The same tests and seeds run. With seven, two runs peaked at 57 and 63 GiB, which left too little below the goal of 64.

**Test.** There is none but the run itself, with `free` sampled every 3 s.
