# A setup step that a full disk had stopped could not be run again

**How it showed.** `setup init`, `setup finish`, `setup store` and `cert issue` failed on a full disk. Once there was room, each refused the files that it had itself left, and the first two named no remedy.

**Cause.** Each makes several files, and rightly replaces none.

**Fix.** A step that fails removes the files that it made, and no others. A kill still leaves them, and nothing then shows that they were never used, so they stay. The refusals now say what to do.

**Tests.** `setup-cut-short.txtar` and `TestAFoundingThatFailsCanBeRunAgain` fail without the fix.

**Cost.** None.

**Found by** an independent tester of the operator's tools (a model), on real processes.
