# A worker whose output was closed committed events unseen

**How it showed.** `tallylog consume --group G >&-` committed every event and exited with 0.

**Cause.** Go's runtime opens `/dev/null` in place of a closed standard file, so every write succeeded.

**Fix.** The runtime opens it for reading and writing, and a shell's `> /dev/null` only for writing. A worker without `--exec` refuses the first kind with exit code 2, before it joins.

**Test.** `cmd/tallylog/testdata/commits.txtar`.

**Cost.** Python's `subprocess.DEVNULL` cannot be told from a closed output, so it is refused too. The message names two ways to throw events away on purpose. With `--exec` the output is the command's own affair, and is not checked.

**Found by** a tester, a model that did not write the code, on real processes.
