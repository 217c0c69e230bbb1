# Released lanes kept the loans that their commit needed

**How it showed.** A holder peeked at 1,024 lanes with one event of 100 KB each, committed those that it was shown, and called `Close`. One of four brokers had just been killed or paused. In 11 of 40 runs nothing was committed. `Close` either hung until its context ended, or returned nil after the lanes were taken at the deadline. The next owner repeated the events, and none was lost or skipped.

**Cause.** A new source must send the events again in order to vouch, and needs a loan for a large one. Every loan was with a lane whose event was ready and not taken. A released lane took nothing more, so it kept its loan until it was dropped, which waited for that very commit.

**Fix.** A released lane discards what is ready, at the release and whenever more comes (`discardUnwanted` in `client/worker/lane.go`). A lane that must take finished events again does that first. Discarded events do not count as taken, so they are never shown, finished or committed.

**Test.** `TestReleasedLanesKeepNoLoanThatTheirCommitNeeds` kills each broker in turn. Without the fix, two of its four cases have not handed over their lanes after a simulated minute. The case above was run once more on real processes, and all six holders committed everything and closed within 0.7 s. That run alone proves little, since two holders without the fix passed beside them.

**Cost.** A released lane with a backlog went on fetching events, only to discard them, which [filled a narrow link](../clients/narrow-close.md). It no longer does.

**Found by** a tester, a model that did not write the code, on real processes.
