# A peer could supply an extract without its events

**How it showed.** In a test, an extract whose events had all been replaced by their leaves passed its seal. A broker that fetches one from a liar takes its history for whole, and cannot serve those events. It could even take them for expired, and the cluster has one copy fewer than it counts on.

**Cause.** A seal names where the lanes end, and not where they start. The starts came from the peer, which could say that the lanes began at their ends.

**Fix.** From the fourth rules a seal counts its topic's events, and a whole extract must have as many.

Seals of the earlier rules cannot change, so the broker checks the starts itself. An extract's lanes must start where those of the one before end, which that one's seal proves even if it is hollow. A topic's oldest must start no later than the first kept offsets in the broker's own state. Repair fetches the newest first, so it takes an extract that it cannot check yet, while the gap below shows that its history is not whole. Once the one below is there, a hollow one counts as damaged and is fetched again, and a hollow copy is then refused at once. Nothing is refused for want of knowledge. Extracts that are already on disk are checked after each start.

**Tests.** `TestAnExtractWithoutItsEventsIsRefused`, `TestAnExtractOfEarlierRulesWithoutItsEventsIsRefused` and `TestHollowExtractsOnDiskBecomeGapsAfterAStart`.

**Cost.** After a start, a broker reads the summary of every extract once, 64 at a time. A liar can make it fetch each old extract twice. A hollow extract counts as present until repair's next look, and a topic's oldest until the broker has executed a block.

**Not chosen.** The state's marks have the lanes' ends, but they are thinned, so most extracts have none. Asking the peer for the summary before would refuse an honest peer that lacks it.

**Found by** the model that was fixing [disks that many topics filled](topics-fill-disks.md).
