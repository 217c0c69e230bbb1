# A worker that was stopped early reported an outage

**How it showed.** In about one run of ten, `consume --group --until-end` with nothing left to do exited with 3, saying that the cluster did not answer.

**Cause.** A worker with `Until` had begun to ask for its group before joining, as part of the fix for old cluster files. If its context ended meanwhile, `Run` returned that request's error.

**Fix.** `Run` returns nil then, as its comment promises.

**Tests.** `TestAWorkerThatIsStoppedBeforeItHasFoundItsGroupHasNotFailed`. `commits.txtar` first showed it.

**Cost.** None. No attempt failed.

**A second try** read the ways in which `consume` ends a worker. Each keeps its own cause, so this nil hides no failure.

**Found by** a model that was fixing other bugs.
