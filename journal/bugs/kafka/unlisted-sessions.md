# A stored retry was refused after five later sessions

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. A producer's entries belong to no session.

**How it showed.** A gateway was killed six times with its answers lost, while a franz-go producer added records in other lanes. The first record was stored once, but failed with `UNKNOWN_SERVER_ERROR`. The log asked for the role `reader`, which the gateway had.

**The cause.** A retry is found by counting the events of its producer's sessions. The cursor listed five, which 57 lanes share, so the record's session had dropped out.

**The fix, in part.** The cursor's last three words now hold differences between sessions, once four no longer fit plainly. So it lists up to 23, or 11 if the cluster opens thousands of sessions between each two, and at least five. The fifth word also says which counts have wrapped, so only four are sure once one has, or once a released gateway has signed the cursor. The same holds if two sessions lie 2^49 apart. Its size and version are the same, and released gateways can still read and extend it. The refusal now says whether the records could not be read or could not be found.

**Tests.** Those of `appender/many_sessions_test.go` (deleted in eb47632d).

**Cost.** A released gateway that takes over a producer of more than five sessions may read only the last two. It answers a retry of an older one as it does any that it cannot find.

**What is left.** A retry from before the listed sessions is still refused, and not stored again. Each of 57 lanes may need another session, and 256 bytes have no room for those. Nothing else ties a session to its producer, since a lane keeps no cursors. Taking an equal record from any older session was weighed on paper. It may be another producer's, and a new record under a reused sequence would then be acknowledged and lost. `TestRetryLearnsItsOffsetAfterMoreSessionsThanACursorLists` is marked as a known bug.

**Found by** a tester, a model that did not write the code, on real processes.
