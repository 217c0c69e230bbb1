# An archived event was said not to exist, once its key had moved

**How it showed.** `prove event --key K --offset N` and `trace` said "found no such event" of an acknowledged event, if it was archived and a split had moved its key.

**Cause.** The search left out any former lane of the key whose kept events began after the offset, so that a long-expired lane could not fail it.

**Fix.** It now searches all the key's lanes, which reaches into archives. Only if that fails with `ErrTrimmed` does it try without those lanes, and if it then finds nothing, it reports the first error. A search with neither offset nor time says that it covered only kept events.

**Test.** The script `archive-served` fails without the fix. The cost is a second search where a former lane has expired.

**Found by** an independent tester of reads (a model).
