# A worker waited for good once archives lacked its next event

**How it showed.** An own group began in an archive, and `archive_age` then removed its first events. Its worker waited with no error, for up to a whole such age.

**Cause.** The cluster has no dates for events that had left the brokers when a group was made, so it went by the newest of them. A worker that was told of a missing event only waited for the group to act, and never asked again. So a voted replay also stayed stuck after its archive had come back.

**Fix.** A worker asks again every two seconds. In an own group on a topic with an `archive_age`, it instead checks that the group still needs the event, and stops with `ErrTrimmed`. `DescribeGroup` asks the brokers how far their archives go for such a group, if it has no worker. A worker could have told the group, but that would end it for good on evidence that may pass.

**Tests.** `TestAnOwnGroupThatBeganInAnArchiveStopsOnceItsEventsExpire` and `TestAReplayGoesOnOnceItsArchiveIsListedAgain` fail without the fix.

**Cost.** Such a description takes up to three more requests. Such a worker also stops if a quorum of brokers have been given no archive to read, and can be started again once they have.

**Found by** an independent tester of reads (a model), on real processes.
