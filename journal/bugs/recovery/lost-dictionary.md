# A slow reader looked for a lost dictionary in the next era

**How it showed.** A model that did not write the code stopped reading the output of `consume`, and recovered the cluster from a backup that lacked the topic's dictionary. The command then hung, where it should have ended with `ErrHistoryLost`. Once another dictionary took that number, it called sound events damaged, and only then ended.

**Cause.** Events were unpacked with the dictionaries of the client's present era, though a reader may still hold some from the one before.

**Fix.** A verified event has its era, and is unpacked with that one's dictionary. If that was never fetched, a later era is asked only if it has kept the event's block. This costs 8 bytes for each event in hand.

**Test.** `TestEventsInHandAreNotUnpackedWithADictionaryFromAfterARecovery`.

**Found by** a model that did not write the code. Its role is not recorded.
