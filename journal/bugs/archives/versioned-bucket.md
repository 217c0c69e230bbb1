# In a versioned bucket, archive_age erased nothing

**How it showed.** By reading. With versioning, which Object Lock needs, a delete only hides an object. The archiver, `verify` and every read then said that expired events were gone, while any key that may read old versions could still fetch them.

**Fix.** For each topic with an age, the archiver asks whether the bucket has or once had versioning. If so, an enabled lifecycle rule must remove all noncurrent versions under the topic's prefix. A rule that picks by tag or size, or keeps the newest few, does not count. `--keep-old-versions` is the operator's word that they may stay. `doctor --archive` makes the same check.

An archiver does not start with that pair. One that is running looks again every 30 s, since members may vote for an age at any time. It then stops only that topic, so that a vote ends neither its other topics nor its backups, and it goes on by itself once there is a rule. Meanwhile `status` shows the archive as behind, and retention waits.

A key with only the rights that the manual named may not ask about versioning. To refuse it would have stopped every archiver that has an age. So the version id of the topic's head, which is written every 30 s, answers in its place. Only a bucket that proves to be versioned needs the right to read its rules.

| Not chosen | Why |
|---|---|
| To delete each version | That needs wider rights, and undoes what versioning protects against: a stolen archiver's key |
| A key in the S3 file | Brokers share that file, and those of the sixth release refuse unknown keys |

A suspended bucket that hid its settings passed at first, and a row of the test demanded that. But its objects have the version `null`, and those of a bucket that never had versioning have none, as SeaweedFS 4.18 showed. So `null` now counts as a version. `doctor` also passed a bucket that hid its settings and had no head yet, and now fails until it can tell (`TestABucketThatHidesItsVersioningAndHasNoWitnessDoesNotPass`).

**What it cannot see.** Snapshots under a folder are out of its sight, and so are copies that the service does not tell of.

**Tests.** `TestAnAgeIsRefusedInABucketThatKeepsOldVersionsUnlessThoseAreWanted` and `TestARunningArchiverWaitsWhileItsBucketKeepsOldVersions` fail without the fix. `TestAnAgeNeedsARuleForOldVersionsInSeaweedFS` has the real commands. `TestAVersionedBucketErasesOnlyByARuleForAllOfAFoldersOldVersions` has the rules, on a mock. No service of Amazon's was run.

## Replicas

**How it showed.** A model that attacked the journal's arguments noted that S3 tells of replication. A lifecycle rule removes nothing from a replica, so `doctor` named a number of days while the replica kept expired events for ever.

**Fix.** Only a versioned bucket can be replicated. Once such a bucket's lifecycle rules have passed, the archiver asks for its rules of replication, and refuses an age if an enabled one covers any part of the folder. If the key may not ask, the head's own status of replication answers, so no key needs a new right. The replica's rules are in another bucket, and often another account, so the way forward is the operator's word, `--keep-old-versions`.

**Test.** `TestAReplicatedBucketErasesNothingWhateverItsOwnRules` is on a mock, and three of its cases failed before. SeaweedFS still passes, with no replica. No service that replicates was run.

**Cost.** One or two more requests for each aged topic of a versioned bucket, every 30 s. An archiver with an age and a replicated bucket needs the flag, which also ends the check of the bucket's own rules. A key that may not ask misses a rule that leaves out the head.
