# A finished strand showed false trouble

**How it showed.** In a group of two topics with an end, a lane had the trouble `no longer kept` in the topic that it had finished, while the other went on. Each of the first five seeds of [the medley](../../decisions/medley.md) showed it.

**Cause.** A worker fetches all the strands of a lane, and retention does not wait for events past a group's end. The worker took their loss as any other. By the code, an own group on a topic with an `archive_age` would then have stopped, saying that the archives had overtaken it. That was not run.

**Fix.** A worker ignores a trimmed event that its grant does not cover. Neither the trouble nor the stop can then follow. It costs nothing.

**Test.** `TestATopicThatAGroupHasFinishedMayExpireWhileAnotherGoesOn`.

**Found by** a model that read the code while it tested groups.
