# A silent proxy is noticed after 10 s, not 3

**How it shows.** A caller behind a proxy that stays open and passes nothing on keeps its connection for 10 s. An idle connection first waits 25 s to ask, and so lasts up to 35 s.

**The cause.** A server sends a sign of life only when it is asked, and at most every 3 s, so a caller has to wait for several of those.

**An attempt that was undone.** The server sent a sign unasked each second, and the caller left after 3 s without a byte. The test passed. A tester, a model that did not write it, then put three workers behind a shared link of 100 kB/s and sent a burst of 1 MB. The signs waited in that link's queue, the workers hung up, and brokers took that for death. It cost 21 moves of lanes where there had been none, whatever the session timeout. It also tripled the signs that `TestSoundConnectionsLiveOnFewSigns` allows. A caller cannot tell a silent proxy from a queue of over 3 s, and to lose lanes in a burst is worse than to wait.

**An argument that no fix can exist.** For the first 3 s, a silent proxy and a queue give the caller the same bytes, which are none. So whatever closes the one closes the other. An idle connection would also need a sign each way every 3 s, where `TestSoundConnectionsLiveOnFewSigns` allows one in 25 s. It holds nothing up, and its first call waits 10 s at most.

A second connection could tell the two apart, since its handshake would wait in the same queue. That was not built. It ends later than 3 s, and every caller of a frozen broker would dial again at once, which is the [crowd](../groups/workers-behind-a-crowd.md) that costs workers their lanes.

An independent reviewer (a model) broke this: on paper, leaving a slow connection costs lanes only because brokers take a hang-up for death, so a caller could dial again before it closes the old one, and the rate of signs is only a cost. So it is open.

**Tests.** `TestBothEndsNoticeAMiddleboxThatPassesNothing` holds callers to the 10 and 35 s. `TestACallerLeavesAMiddleboxThatPassesNothingWithinThreeSeconds` and `TestAnIdleCallerLeavesAMiddleboxThatPassesNothingWithinThreeSeconds` are marked.

**Found by** the model that was fixing [a silent link between stores](cut-sibling.md).
