# A store said that archived events were gone

**How it showed.** `TestScripts/archive-served` failed in 2 of 14 runs whose processes were paused at random. A read of an archived offset ended with "no longer kept". It was never released.

**Cause.** A voter tells its stores where its archive is, as JSON. Temporary S3 keys had added a function to that value, which JSON cannot encode, and the error was dropped. So a store with no setting of its own had no archive. The script mostly passed, probably because its reader was served by the voter and not by the store. That was not checked.

**Fix.** The function was left out of the encoding. Temporary keys have since been taken out, and the test stays, since the error is still dropped.

**Test.** `TestAStoreFindsItsVotersArchive`, which failed without the fix.

**Found by** a model that was looking for tests that fail by chance.
