# A worker whose output was closed committed events unseen

**How it showed.** `tallylog consume --group G >&-` committed every event and exited with 0.

**Cause.** Go's runtime opens `/dev/null` in place of a closed standard file, so every write succeeded.

**Fix.** The runtime opens it for reading and writing, and a shell's `> /dev/null` only for writing. A worker without `--exec` refuses the first kind with exit code 2, before it joins.

**Test.** `cmd/tallylog/testdata/commits.txtar`.

**Cost.** Daemons and Python's `subprocess.DEVNULL` open it for reading too, so they were refused. With `--exec` the output is the command's own affair, and is not checked.

**Telling more of them apart.** The runtime opens `/dev/null` anew for each closed file, and sets no other flag. So an output that shares its opening with standard input or standard error is now taken. The worker sets the append flag on one, and looks for it on the other.

**What no check can tell.** An output alone on such an opening, as with `1<>/dev/null`, is exactly what the runtime leaves, and the runtime acts before any of the program's code. To take it would bring the bug back, so it is refused, and the message names two ways to throw events away. A C constructor could look earlier, but the program is built without cgo.

**Found by** a tester, a model that did not write the code, on real processes.
