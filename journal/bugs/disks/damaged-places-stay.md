# A damaged places file stayed, if its bundles were mended in another folder

An independent tester of disk faults (a model) found it.

**How it showed.** After a bit was flipped in a `places-*` file of a store, or of a voter with stores, the member became whole again. But `inspect` failed on that folder for as long as the history was kept.

**The cause.** Such a file was replaced only when one of its chapter's bundles came back to the same folder. With stores, the bundles may all go to a sibling.

**The fix.** A folder that is asked about a chapter already took damaged bundles out of its places. It now also removes the places if they are damaged themselves, and does both whether or not it was offered the chapter's table.

**Test.** `TestDamagedPlacesGoThoughTheirBundlesAreMendedElsewhere` fails without the fix. The tester's two cases pass.

**Cost.** None was expected, since nothing could be read through the file. No attempt failed.
