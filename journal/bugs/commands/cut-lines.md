# `consume` passed on part of an event as a line

**How it showed.** A command of `--exec` that outlived its worker, a busy pipe at SIGTERM and a file that ran out of room each got
a last line that was cut. A worker also committed what it had written to a file and not synced. A value with a newline passed for two events.

**Cause.** One large write can be done in part, and nothing took the part back.

**Fix.** A command gets its batch in a nameless file, which on Linux is in memory. A pipe gets whole lines in writes of at most `PIPE_BUF`,
which the kernel takes whole or not at all. For a longer line, the pipe is first emptied and grown, and the process does not exit inside the write.
A file is cut back to its last newline after a short write, and is synced before a commit. A worker refuses a file that ends inside a line.
A newline in a key or value is printed as `\n`.

SIGKILL or a power loss can still cut a write to a file, or of a line that is longer than the largest pipe. No process can prevent
that. The part has no newline, so `produce` refuses it from a pipe, and the event is not committed.

**Tests.** `cut-line-exec.txtar`, `cut-line-file.txtar` and `cut-line-pipe.txtar` are the first cases. `cut-line-kill.txtar` and
`newline-in-value.txtar` cover the rest. No test cuts the power after a commit to a file.

**Cost.** A pipe takes one system call for each 4 KiB, and a file one sync for each batch. Neither was measured. After a signal, a worker inside a line
of over 1 MiB waits for its reader, or for a second signal.

**A second try** saw all five scripts fail on 4f05465. Two workers that appended to one file left only whole lines. But **commands that shared a pipe mixed their long lines**: 12 to 20 of 2,400 lines of 40,000 bytes,
from eight commands. Two could both find the pipe empty, and the second write then waited part of the way through. Each write to a pipe now holds a POSIX lock on it.
`shared-pipe.txtar` failed in each of three runs without the lock. It costs two system calls a write, which was not measured, and a command that is paused inside a write holds up
those that share its pipe. It was tried only on Linux.

**A third try** found that the lock made a pause spread. Behind a slow reader a command spends nearly all its time inside a write, so one that was stopped there held up all the others for good, even with short lines.
A command now frees the lock while it waits for room. Without that, the second command of `shared-pipe-pause.txtar` had not ended after a minute. It costs one more system call for each 4 KiB, which was not measured.
A pause still holds up the others if it comes while the command is really writing, while it waits to write a line of over 4 KiB, or on a socket.

**Found by** the models that reviewed the third release.
