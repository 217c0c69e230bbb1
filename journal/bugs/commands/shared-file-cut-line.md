# A worker joined its event to the line that another's kill had cut

**How it showed.** Two `consume --group` workers appended to one file, and one was killed inside a write. The other added its next event straight after the part, and committed it. The file then had a line that nobody sent, and no line for that event. This happened in 5 of 5 runs with kills that were aimed at a write, and in none of 279 kills at random moments.

**Cause.** A worker [looked at the file's end](cut-lines.md) only as it started.

**Fix.** It looks before each write, under a POSIX lock that it holds through the write, and stops if the file ends inside a line. It does not remove the part, which may be another program's.

**Test.** `cut-line-shared-file.txtar` fails without the fix.

**Cost.** A kill inside a write stops all workers of that file until the part is removed. One that is paused in a write holds up the others. Each write takes a few more system calls, which was not measured.

**Pipes.** A kill can cut a line that is longer than a pipe holds, and the next worker on that pipe joins its event to the part. A writer cannot see what a pipe has carried, and a lock ends with its process. A newline before each write would turn the part into a line that looks whole, and to refuse long lines would stop their lane for good. A newline at the start of JSON output would break readers that parse every line, and would not help a worker that was already running. But a pipe has an inode, whose mode outlives a kill. So a writer sets the sticky bit while a line that does not fit is half written, and any writer that finds the bit under the lock stops. A worker that cannot set it refuses the line. That costs one `fstat` for each write and each wait. `TestAWorkerDoesNotJoinAnEventToPartOfALineInAPipe` now kills a real writer, where it used to write the part by hand. This half was found by reading.

**Found by** a tester, a model that did not write the code, on real processes.

**Still open.** That a kill or a pause stops the other workers is part of row G4 of the list of known faults. `TestAWorkerGoesOnOnceAnotherIsKilledInsideALineOfTheirFile` is marked for the kill. A file could be marked during each write, as a pipe is, so that a worker knows the part for a worker's and removes it. That was not tried.

`TestAWorkerThatIsPausedInAWriteStopsNoOtherOfItsFile` is marked for the pause, for which no fix was tried either. It holds the lock by hand, and signals no process.
