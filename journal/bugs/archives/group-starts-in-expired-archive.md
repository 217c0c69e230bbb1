# A group was made at a start that the archive had just let go

**How it showed.** `archive_age` passed a proposed group's start before its last approval. The group was made, its worker waited, and it held the topic's retention until it was deleted.

**Cause.** An approval asks the brokers where the archive begins, and they answered from a head that was up to a minute old.

**Fix.** An answer from an archive's oldest step now needs a head of the last second.

**Tests.** `TestNoGroupIsMadeAtAStartThatTheArchiveHasJustLetGo`.

**What remains.** Execution does not know where archives begin. So an expiry within a second or two of the last approval, or after the last one by a reader of the topic, still makes such a group. Archivers would have to claim their starts, which was not tried. `TestNoGroupIsMadeAtSuchAStartByMembersThatCannotReadItsTopic` is marked.

**Found by** an independent tester of upgrades (a model), on real processes.
