# Retention ignored a group that had one lane in an archive

**How it showed.** A voted group started at offset 0, which in one lane was only in the archives. Brokers removed 100 new events of another lane that it had not committed. A vote to unlist the archives then left it no way to get them, and `archive_age` could have destroyed them.

**Cause.** So that a long replay would not fill the disks, a group with any lane below the kept start held back nothing that f+1 archives had claimed. Nothing made the archives wait for it in turn.

**Fix.** Under the sixth rules the exception is gone. A step stays if it has an event that any voted group has yet to commit, before that group's end. While such a group needs events that only archives have, the topic's description says so, and archivers let none of those expire. A vote to unlist archives deletes nothing: the group waits at its first archived event until they are listed again.

Keeping the exception for each lane by itself was rejected on paper, since that lane's new events would be lost in the same way.

**Tests.** `TestAGroupThatReplaysAnArchiveHoldsEveryKeptEventBeforeItsEnd` fails without the fix, and the tester's case passes.

**Cost.** A replay with no end holds all new events on the brokers until it reaches them, and can in the end stop its topic. One that ends in the archive holds none.

**Found by** an independent tester of archives (a model), on real processes.
