# Strangers locked clients out of a gateway, and idle readers filled its memory

**How it showed.** 4,096 sockets that never began a handshake kept every client out of a gateway with TLS. Twenty connections that had fetched once from a backlog held 3.9 GB.

**The causes.** A socket counted against the limit from the moment that it was accepted. Each connection had a reader with a budget of its own, which was closed only by a later fetch.

**The fixes.** Unfinished handshakes wait in the same kind of queue as at a broker, and a connection counts once it is admitted. A client may send 16 KiB in its handshake, since a long chain of certificates parses into fifty times its size. A connection that has not fetched for 5 s gives up its readers. Readers that are behind share room for 128 lanes, of which one takes at most 32, and take turns of 2 s when that is short. One that keeps up needs no room, and neither does a group's consumer.

**An option that lost, on paper.** Dividing one budget among all readers bounds nothing, since each lane of each holds some events at the least.

**What is left.** A reader that had kept up and then stops can gather up to 5 s of new events outside the room.

**Tests.** `TestConnectionsThatShowNoCertificateDoNotKeepClientsOut`, `TestHandshakeIsBoundedAndWhatFollowsIsNot`, `TestReadersThatStopFetchingHoldBoundedMemoryAndThenNone` and `TestReadersThatOutnumberTheRoomAllReadEverything`.

**Cost.** More than four readers of wide backlogs wait for each other, and what a reader had fetched ahead is fetched again in its next turn. One host may dial 1,000 times a second. Speed was not measured.

**A second try at breaking it.** That was by reading the readers' turns. While others wait, a reader whose turn begins and ends between two of its fetches goes to the back of the line with nothing. That was not reproduced.

**Found by** the models that reviewed the third release.
