# `produce` exited with 0 after a recovery gave up its lines

**How it showed.** `produce` read five lines from a pipe, and all were acknowledged. A recovery from backups gave them up, and the pipe was then closed. The command exited with 0 and said nothing. With one more line it failed, but named only that line and later ones.

**Cause.** `Close` is the only call that tells a producer with nothing more to send of a loss, and the command dropped its error.

**Fix.** At the end of its input, at a bad line and at a signal, the command reports that error and exits with 4. Every report of a loss now says that acknowledged lines may be gone.

**A second fix.** A tester ended the input before the recovery was applied, and the command exited with 0 again. The recovery had voided the waiting request to close, and `Close` took that for a harmless failure. It now asks again, which mends the Go client too. Another tester let the recovery take a minute, and the request expired after 40 s. `Close` now asks until its context's deadline.

**Test.** The script `produce-after-loss`, and `TestCloseHearsOfARecoveryThatComesAfterItsFirstRequestHasExpired`.

**Cost.** If the cluster stops just after the last acknowledgement, the command waits for `--timeout` and not for a second, and then exits with 0. It cannot hear of a recovery that comes later.

**Found by** a tester, a model that did not write the code, on real processes.
