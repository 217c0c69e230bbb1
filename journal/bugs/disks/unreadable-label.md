# An unreadable label stopped every start

An independent tester of disk faults (a model) found it.

**How it showed.** A broker whose `label` gave EIO never started again, though one with a garbled label mends it. `inspect` stopped at the same error.

**The cause.** The label was the one file whose read errors were not classed as damage.

**The fix.** They are. As with a garbled label, the folder is marked, since nothing then says whose votes it holds.

**Test.** `TestAnUnreadableLabelIsMendedLikeAGarbledOne` fails without the fix, and the tester's case passes.

**Cost.** One rejoin after such damage. No attempt failed.
