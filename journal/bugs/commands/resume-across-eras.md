# After a recovery, `produce --resume` refused its own input

An independent tester of clients (a model) found it.

**How it showed.** On a private topic, a run that resumed after a recovery was told that it had other input, and to take a new name. That advice stored every earlier line twice.

**The cause.** A private topic's cursor is masked with a secret, which is a signature that is never sent. Every signature names an era, and this one took whichever the profile's cluster file had reached. A recovery opens a new era.

**The fix.** New cursors are masked with the first era's secret, which never changes. A stored cursor is tried against the secret of each era that leads to the present one, so those of earlier releases still resume. The refusal no longer advises a new name, and says what one would do.

**Test.** `resume-across-eras.txtar` resumes across an upgrade and a recovery. Without the fix it fails at the recovery. The tester's case passes.

**Cost.** One signature for each era, as a run starts. A cursor that this release masks after a recovery cannot be resumed by the last release. No attempt failed.
