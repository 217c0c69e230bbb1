# An archive's list of topics was cut in silence

**How it showed.** With 520 topics in an archive, a restarted archiver never renewed the heads of the last 8, so a change of keys made them unreadable. With 1,050 long names, a cut-off name was written into the list, and `archive verify` and `archive copy` failed.

**Cause.** Two bounds dated from when a cluster could only ever have 256 topics: 512 names, and 64 KiB of the list.

**Fix.** Both are gone. A list of over 65,536 names is refused aloud, which bounds what a false one can cost. The other lists that are cut are of spent notes and indexes, which a later start finds again.

**Test.** `TestNoTopicIsLeftOffALongList`.

**Cost.** Each head names all the archive's topics and is renewed every 30 s, so that work grows with the square of their number. By arithmetic, a thousand topics with names of ten bytes write about 1 MB a second more.

**Found by** an independent tester (a model), on real processes.
