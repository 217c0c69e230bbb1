# Any 404 passed for an absent object

**How it showed.** A proxy's 404 made an archiver take its head for lost.

**Cause.** The S3 library gives the code `NoSuchKey` to every 404 that it cannot parse.

**Fix.** Only an error that the bucket itself has worded counts. Any other is tried again.

**Tests.** `TestOnlyTheBucketsOwnWordMakesAnObjectAbsent`.

**Cost.** None.

**Found by** an independent tester of archives (a model) by reading, and shown by an independent tester of the operator's tools (a model).
