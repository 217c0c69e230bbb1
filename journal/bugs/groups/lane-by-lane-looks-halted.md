# A worker that goes lane by lane is judged to have halted (open)

**How it showed.** One payment came for each of 1,024 lanes, and then nothing. A worker with `MaxCalls` of 16 and calls of up to 1.9 s committed about ten lanes a second. Its other lanes rightly stalled, but it got 1 s of notice and not 3.5, so 7 and 8 calls were cut off, and their events came again. The seventh rules gave every owner 1 s.

**Cause.** `survey.count` takes a worker's last advance only from the lanes that are late now, and a lane that it has finished is not.

**Why it is open.** It was found too late to be tested. The group could keep, for each worker, when it last advanced a late lane. A hostile worker can already earn the long notice by advancing one.

**Test.** `TestAWorkerThatGoesThroughABurstLaneByLaneHasNoCallCut` is marked.

**Found by** a model that tested the eighth rules and wrote none of them, on real processes.
