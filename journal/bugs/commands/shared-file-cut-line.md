# A worker joined its event to the line that another's kill had cut

**How it showed.** Two `consume --group` workers appended to one file, and one was killed inside a write. The other added its next event straight after the part, and committed it. The file then had a line that nobody sent, and no line for that event. This happened in 5 of 5 runs with kills that were aimed at a write, and in none of 279 kills at random moments.

**Cause.** A worker [looked at the file's end](cut-lines.md) only as it started.

**Fix.** It looks before each write, under a POSIX lock that it holds through the write, and stops if the file ends inside a line.

**Test.** `cut-line-shared-file.txtar` fails without the fix.

**Cost.** Each write takes a few more system calls, which was not measured.

**Pipes.** A kill can cut a line that is longer than a pipe holds, and the next worker on that pipe joins its event to the part. A writer cannot see what a pipe has carried, and a lock ends with its process. A newline before each write would turn the part into a line that looks whole, and to refuse long lines would stop their lane for good. A newline at the start of JSON output would break readers that parse every line, and would not help a worker that was already running. But a pipe has an inode, whose mode outlives a kill. So a writer sets the sticky bit while a line that does not fit is half written, and any writer that finds the bit under the lock stops. A worker that cannot set it refuses the line. That costs one `fstat` for each write and each wait. `TestAWorkerDoesNotJoinAnEventToPartOfALineInAPipe` now kills a real writer, where it used to write the part by hand. This half was found by reading.

**Found by** a tester, a model that did not write the code, on real processes.

## A kill stopped the other workers

A file now carries an extended attribute during each write. A worker that finds part of a line with that mark, under the lock, knows that a worker left it, and removes it. Any other part is refused as before, and so is one on a file system that has no such attributes. `TestAWorkerGoesOnOnceAnotherIsKilledInsideALineOfTheirFile` and `TestALongPartIsRemovedFromAFileThatIsNotAppendedTo` fail without this.

The mark was first the sticky bit, as for a pipe. But to set that rewrites the whole mode, and an independent tester of the fix (a model) saw it undo 8 of an operator's 3,000 changes. `TestAWorkerLeavesItsFilesModeAlone` guards against that.

It costs a few more system calls for each batch. A program such as `tail -f` may have read the part before it goes, just as when an operator removed it. Finishing the line instead would avoid that, but only the dead worker knew its end.

## An argument that no fix can exist for a pause

A worker that is paused while it holds the lock holds up the others until it goes on or dies. `TestAWorkerThatIsPausedInAWriteStopsNoOtherOfItsFile` is marked for that. The paused worker may be between its look at the file's end and its write, and no system call appends only if the end is unchanged. If another wrote meanwhile and were killed in that write, the first would wake and join its event to the part. That is a false payment, where waiting loses nothing: the lanes go to workers with other outputs. To refuse would stop the same workers, and for good. Only a separate process that did all the writing would avoid the lock, and it could be paused as well.

An independent reviewer (a model) broke this: on paper, workers could claim each range of the file, with its bytes, by an atomic link in a side folder and write at that position, so that any worker can finish another's line and one that wakes only writes the same bytes again. So it is open.
