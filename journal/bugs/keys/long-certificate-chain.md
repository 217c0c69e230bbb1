# A stranger could exhaust a server's memory

**How it showed.** A certificate of 250 KB parsed into 13 MB, in each of 2,048 handshakes, and a member could keep such a chain for a connection's life. Each held connection also kept a read buffer of 256 KiB that no account covered, and a member could have 8,192 connections in each of nine accounts.

**Cause.** TLS takes handshake messages of up to 256 KiB. Buffers were lent to every connection that asked, and connections were counted by channel only.

**Fix.** TLS may read 8 KiB for a caller's hello or a server's whole handshake, 4 KiB for the rest of a caller's, and 32 KiB for each read afterwards. A chain of more than two certificates is refused. An account lends 8 large read buffers and 32 write buffers, and other connections go without. On all channels of a server together, a member's clients may have 24,576 connections, its admins 8,192 and its broker 2,048. None of this needs a vote.

**Tests.** `TestAStrangersLongCertificateChainTakesLittleMemory`, `TestAMembersLongCertificateChainIsNotKept`, `TestAServersLongCertificateChainIsRefusedUnread`, `TestAHeldConnectionKeepsNoLargeBuffer` and `TestAMembersConnectionsAreCountedAcrossChannels`. No test covers the ration after the handshake, or the write buffers.

**Cost.** Past those buffers, a connection makes a system call for each record of 16 KiB. Speed was not measured. TLS still keeps some tens of KiB for each connection, so a hostile member can hold gigabytes at its limits. `TestAllOfOneMembersConnectionsFitInAQuarterOfAGibibyte` is marked. A lower limit would refuse workers that the settings allow.

**A second try** compared the rations with the largest certificates that the rules allow, and the limits on connections with the default `max_workers` and `max_producers`, by reading. Both fit. A member that raises both settings to 8,192 can reach the limit across channels. Clients and servers of 4f05465 and this build connected to each other in both directions.

**Found by** the models that reviewed the third release.

## A server that is nearly out of memory

**Cause.** The limits allow for the largest members. Within them, one member's connections can take about 2 GiB, and its unread answers 512 MiB on each channel, where the manual asks for a server of 4 GiB. That was found by reading.

**Fix.** Twice a second, a server compares what it holds with the memory of its machine, container or service. With under a quarter left even after a collection of garbage, it holds each member's clients to a sixteenth, and likewise its admins and its broker. It closes the longest queues first, then waiting producers' connections, and then the newest, and refuses more.

**Test.** `TestAServerThatIsNearlyOutOfMemoryHoldsEachMemberToAPart`.

**Cost.** A nearly full server of 4 GiB keeps only 4,096 connections of an honest member's clients too. Fixed limits that follow the memory were not chosen, since they would refuse members that fit today. It works only on Linux, and does not see the kernel's buffers or other processes.

**Still open.** While memory is not short, a member can hold as much as before, and the test of that stays marked.

## One bound for all channels

The limits on a party's connections and on each channel's unread answers have since given way to [one bound of 1 GiB](../../decisions/one-holding.md). A member held 5 GiB of a broker before. The marked test asks for a quarter of a gibibyte, so it stays marked.
