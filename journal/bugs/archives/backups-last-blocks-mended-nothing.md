# A backup's last blocks mended nothing

**How it showed.** The script `archive-mends` failed 7 times in 48. Every broker had lost a bundle, and the archive's backup had it, but readers waited for ever.

**Cause.** Repair asked the backup for a bundle by its place in a chapter. A backup has chapters only up to its checkpoint, which is sometimes several behind the last, and its later bundles are loose.

**Fix.** The broker knows the names that it lacks, and asks by those. The script then passed 48 times in 48.

**Test.** `archive-mends` now also loses an event from after the backup's checkpoint.

**Found by** a model that did not write the code, from a chance failure.
