# `recover export` refused the folder of a voter that had joined later

**How it showed.** With a founder's first cluster file, it called that folder a wrong one.

**Cause.** It looked for the folder's member in the file alone, before it had followed the folders' chains.

**Fix.** It knows every member that the file or a folder proves.

**Tests.** `TestALaterVotersFolderIsExportedWithTheFirstClusterFile`.

**Cost.** None.

**Found by** an independent tester of clients' records (a model), on real processes.
