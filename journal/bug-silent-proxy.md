# A silent proxy was noticed after 10 s, not 3

**How it showed.** A caller behind a proxy that stayed open and passed nothing on kept its connection for 10 s.

**The cause.** A server sent a sign of life only when it was asked, and at most every 3 s, so a caller had to wait for several of those.

**The fix.** A second version of the signs, which both ends agree on in the handshake. The server sends one unasked after a second in which it has sent nothing, and the caller leaves after 3 s without a byte. On a channel whose callers hear only answers, the server does so only once after each time that it has heard something. With a peer of the third release, both ends do as that one does.

**Tests.** `TestACallerLeavesAMiddleboxThatPassesNothingWithinThreeSeconds`, `TestAShortSilenceClosesNoConnection` and `TestACallerWaitsForAServerThatMustBeAsked`. `TestSoundConnectionsLiveOnFewSigns` allowed a sign every 3 s, with which no caller can tell within 3 s, and now allows one a second.

**Cost.** A waiting connection carries 312 signs in 300 s, where it had 200. A server that is paused for over 2 s can lose its callers' connections, where that took about 7 s, and they dial again. Speed was not measured.

**Found by** the model that was fixing [a silent link between stores](bug-cut-sibling.md).
