# A script looked for a mark before it was written

**How it showed.** `set-up-again.txtar` failed once in a full CI, since `must-rejoin` did not exist just after the broker had logged that its vote log was old.

**Cause.** The broker stops voting and warns at once, and writes the mark off its loop. The script looked for the file as soon as it saw the warning.

**Fix.** The script waits for the file. It starts the last broker only afterwards, so nothing can clear the mark meanwhile.
