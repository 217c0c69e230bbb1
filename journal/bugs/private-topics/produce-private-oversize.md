# `produce` blamed the wrong line in a private topic

**How it showed.** A file's third line was within 1 MiB, but not once encrypted. The command exited with 3, named line 1, and appended nothing.

**Cause.** It checked each line's size without encryption's overhead, so the producer refused the whole send that the line was gathered into.

**Fix.** The check includes the overhead. The line is named, those before it are appended, and the exit code is 2.

**Test.** The script `private` of `cmd/tallylog`.

**Cost.** None.

**Found by** a tester, a model that did not write the code, on real processes.
