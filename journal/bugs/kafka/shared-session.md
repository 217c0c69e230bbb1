# Losing the right to one topic dropped another's records

**How it showed.** While a member lost the right to write one topic, records that were sent to another with `acks=0` went missing.

**The cause.** All producers that are not idempotent shared one session. A batch that the cluster refuses ends its session, with all that is queued behind it.

**The fix.** They have a session for each topic, as idempotent ones had. It closes when idle.

**Test.** `TestLosingTheRightToOneTopicCostsNoRecordOfAnother`.

**Cost.** One session for each topic that is being written, and a request for several topics no longer shares one signature. Not measured.

**A second try at breaking it.** That was by reading the two kinds of session, and found nothing.

**Found by** the models that reviewed the third release.
