# A peer could supply an extract without its events

**How it showed.** In a test, an extract whose events had all been replaced by their leaves passed its seal. A broker that fetches one from a liar takes its history for whole, and cannot serve those events. No reader gets a wrong event, but the cluster has one copy fewer than it counts on.

**Cause.** A seal names where the lanes end, and not where they start. The starts came from the peer, which could say that the lanes began at their ends.

**Fix.** From the fourth rules a seal counts its topic's events, and a whole extract must have as many.

**Tests.** `TestAnExtractWithoutItsEventsIsRefused`.

**Still open.** Seals of the earlier rules cannot change, so their extracts can still be hollow until they expire. `TestAnExtractOfEarlierRulesWithoutItsEventsIsRefused` shows it. A fix would compare each extract's starts with the ends of the one before, which repair fetches only afterwards. That has not been tried.

**Found by** the model that was fixing [disks that many topics filled](bug-topics-fill-disks.md).
