# One worker made honest brokers say that they owed it events

**How it showed.** A worker with only a client's certificate kept 32 of 128 lanes for as long as it was watched, committed nothing, and was never penalised.

**Cause.** It opened 16 feeds at each source, asked for old events, and then took no more frames. Their unsent reads filled its member's room. Its real feed then waited for that room, which the source took for its own fault. In a group of several topics it could also ask for a trimmed event of a finished strand, which was owed for ever.

The same mistake allowed four more ways, of which tests show three: to hang up on large reads, which spends the share, to ask for the same events again and again, and to rewind its other lanes. The fourth was to ask for an archived event at just the sources that have no archive.

**Fix.** [A feed counts what its member's reads and share go to](../../decisions/diversions.md), and owes nothing that is trimmed or past the grant. A consumer that takes no frame for a second gives up its room if others wait for it. None of this needs a vote.

**Tests.** Those of `feed/diversion_test.go`, which all fail without the fix.

**Cost.** A member pays for the reads that its hung consumers give up.

**Found by** a tester, a model that did not write the code.
