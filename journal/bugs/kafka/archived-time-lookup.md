# A look-up by time passed over archived records

An independent tester of the gateway (a model) found it.

**How it showed.** Records of a producer whose clock was ahead were found while the brokers kept them, and missed once only the archive did.

**The cause.** In an archive, the search began at the first event that was appended at the time.

**The fix.** It begins at the archive's start.

**Test.** `TestArchivedEventsAreFetchedAndFoundByTime` now has a record that is stamped ahead, and failed before. The script passes.

**Cost.** The first look-up after a gateway starts reads the lane's archive up to its answer. No attempt failed.
