# Two archivers left no backup, and both succeeded

**How it showed.** One archiver's list was slow to land. A second stored a later backup and deleted the first's pieces, and the first then replaced its list and deleted the second's.

**Cause.** The last writer of one object won, and each deleted what the list before its own had named.

**Fix.** Each list is stored under a numbered turn, which Lamport's splitter gives to at most one archiver, and the highest is the backup. An archiver deletes only if no later turn had begun once its list was stored. A new piece's name has the turn that it builds on, so a late delete cannot hit a piece that has been stored again. No clock takes part.

| Not chosen | Why |
|---|---|
| A conditional put of the list | Some services ignore the condition, and it does nothing about a late delete |
| Deleting pieces only after an hour | A frozen archiver outlasts any wait, and frequent backups would pile up |
| Pieces that belong to one `--backup-dir` | The chart's folder is empty after each restart, so whole backups would be left behind |

**Tests.** `TestNoWriteLosesTheOldCopyOfABackup` fails the bucket at every request. `…HoweverLateItLands` holds every request while two other runs pass, and `…BesideASecondArchiver` tries every pair of requests of two runs. All three failed before.

**Cost.** About twenty small requests for each backup, and one object of one byte that stays. It needs a bucket whose reads see the last put. Programs of the fifth release cannot read a backup once it has been freshened twice, and their archivers must not write beside new ones.

**Found by** an independent tester of archives (a model).
