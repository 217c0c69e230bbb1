# The check of the promises

`.ci/promises` judges [the promises](promises.md) on real processes. No full run of it is recorded here yet.
