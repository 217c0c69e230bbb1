# An event of very many headers cost a slow gateway its lane

**How it showed.** `TestAnotherMembersHeadersCannotStopAKafkaConsumer` got no answer to a fetch for 90 s, in two runs of two of its whole package under the race detector. It passed alone.

**Cause.** A stream turned plain events into records on its client's loop, which also sends the heartbeats. With eight such tests on four cores under the race detector, listing 120,000 headers took up to 5 s there, and the session timeout is 3 s. The ledger showed the lane taken for silence. A lost lane is served to nobody until its Kafka consumer has let go, and the test's client sends no heartbeat by which to learn that. A stock client would have joined again, and met the same event. The fault was as old as streams, and neither the probation nor a recent change had a part in it.

**Fix.** A stream makes all its records off the loop, as it did those of encrypted events and as a worker does. It counts them by their events' lengths, since to add up their headers under its lock held the loop up for as much as 1.4 s more.

**Tests.** `TestStreamListsHeadersOffTheLoop`, and the test above. In the crowded setting, 10 of 40 copies of that one failed before the fix, and none of 40 after it.

**Cost.** Each delivery to a holder or reader starts a goroutine. Speed was not measured.

**Found by** CI, run by a model.
