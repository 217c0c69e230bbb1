# A closed data folder stayed locked for a moment

**How it showed.** A test of restores failed once with "data folder is in use by another process", beside others that ran shell commands.

**Cause.** The lock belongs to the open folder, and a child has a copy of that between its fork and its exec. Servers wait a while for a lock, so it stopped none.

**Fix.** Closing the folder unlocks it first.

**Test.** `TestAClosedFolderIsFreeThoughItsDescriptorWasCopied`.

**Cost.** None. No attempt failed.

**Found by** the model that was fixing another bug.
