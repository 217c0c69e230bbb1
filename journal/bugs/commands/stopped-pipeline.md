# `produce` stored part of a line

**How it showed.** A signal to a whole pipeline made `produce` store "pay 1000" as "pay 10", in 37 of 150 tries.

**Cause.** The end of the input ended a line. On a pipe, that end also comes when the writer dies, and it raced with the signal.

**Fix.** In text from a pipe or socket, a last line with no newline is refused with exit code 2. A file, a terminal and a JSON object
need none. `--resume` still skips such a line if an earlier run appended it, since the cursor's sum shows that it is the same.

**Tests.** `stopped-pipeline.txtar` is the first case. `cut-line-writer.txtar` shows it without a race. Two inputs of `events.txtar`
were pipes with no last newline: one is now a file, and the other has its newline.

**Cost.** `printf x | tallylog produce` and `cat` of a file with no last newline are refused, with a message that says what to do.

**What lost.** Waiting briefly for a signal after the end would not do, since the writer can be the only one that is killed. That was not built.

**A second try** saw `cut-line-writer.txtar` fail on 4f05465, tried JSON input that is no object, and found nothing. A filter between the writer and `produce` can add the newline to a cut line, and `produce` cannot see that.

**Found by** the models that reviewed the third release.
