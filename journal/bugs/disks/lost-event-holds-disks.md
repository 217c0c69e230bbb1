# An event that every broker had lost held all later history

**How it showed.** A quiet topic's event was damaged on every disk. A busy topic then filled the disks, though its own events had expired, and appends stopped.

**The cause.** Chapters leave a disk oldest first, and one leaves only once each topic that still needs it has its extract. A seal was one running hash over every batch, so no extract could be proved while one of its events was missing.

**Designs that failed.** An extract with a hole could not be checked by any peer. Setting the chapter aside broke the chain by which each chapter is proved. Keeping later chapters without their bundles only filled the disks later.

**The fix.** From a481110a, seals prove each batch by itself, and [members can vote events lost](../../decisions/lost-data.md). That entry has the costs.

**Tests.** `TestAnEventThatEveryBrokerHasLostHoldsNoDisk`, and `TestAnEventThatOneBrokerStillHasHoldsNoDisk` with one copy left.

**Found by** the models that reviewed the third release.
