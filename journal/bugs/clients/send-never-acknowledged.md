# Producers on a slow link were never acknowledged

**How it showed.** A batch that took over 5 s to cross the producer's link, or to be synced, was never answered. The producer left each relay after that time and sent everything again. A hundred producers that shared an uplink never recovered from an outage.

**Cause.** The patience for a relay had a fixed ceiling, and only an answer counted as progress. The transport also closed any connection whose frame took 30 s.

**Fix.** A connection now says how many bytes its peer has taken, by the kernel's count on Linux. While more of the oldest batch is taken, the relay counts as heard. Another member's relay gains at most the ceiling by that, since it could read slowly on purpose. The ceiling starts at 5 s, and doubles up to 5 minutes each time that it runs out after f+1 relays were left, so f liars cannot raise it. It falls again with quick answers. The transport's 30 s now apply to each 64 KiB of a frame.

**Tests.** `TestASendThatTakesLongIsAcknowledgedInTheEnd`, `TestProducersThatShareAnUplinkCatchUpAfterAnOutage`, `TestABatchPassesANarrowLinkOnce`, `TestAnotherMembersRelayCannotKeepAProducerByReadingSlowly` and `TestAFrameWhoseBytesKeepComingIsWaitedForAndShowsStrain`.

**Cost.** A hostile relay can hold a guest's large batch [for longer](#a-relay-that-reads-slowly-on-purpose). After a long time with no answer from any relay, as on full disks, a dead one is left later. Speed was not measured.

**What is left.** Behind a proxy that buffers, and on macOS, bytes count as taken too early. Only the growing ceiling helps then.

A second try ran producers on real sockets, through a proxy that hides their progress. Every send was acknowledged, at 1 to 10 Mbit, after at most 3.1 copies. [The figures](large-event-never-delivered.md#on-real-sockets) are with those of consumers.

**Found by** the models that reviewed the third release.

## A relay that reads slowly on purpose

A model found this by reading this entry.

**How it showed.** Another member's relay read at 200 KiB/s, and so held a guest's batch for 5 s, though the guest's link had no limit.

**Cause.** Any relay's slow reading was taken for a narrow link of the producer's.

**Fix.** It now earns another member's relay only half a second, until the link is known to be narrow. That takes a relay of the producer's own member, or those of f+1 members, being as slow within five minutes. A producer that leaves in the middle of a batch resets the connection.

**Tests.** `TestAnotherMembersRelayThatReadsSlowlyDelaysASendByUnderASecond` failed before. `TestAGuestOnANarrowLinkTriesOnlyAFewRelaysAndOnlyOnce` bounds the cost. `TestAnotherMembersRelayCannotKeepAProducerByReadingSlowly` required that such a relay be kept for 2.5 s, and now requires a tenth of that.

**Cost.** A guest whose link is narrow leaves f honest relays after half a second each, once. A hostile relay can still have 5 s from such a guest, whose batches are slow at any relay. That is open, and `TestARelayThatReadsSlowlyGainsLittleFromAGuestsNarrowLink` is marked.

**What failed.** My first version only closed the connection, which goes on sending what it has. That made each next relay slower still, and a batch of 4 s took 16.
