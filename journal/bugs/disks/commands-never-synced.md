# Commands succeeded before their files were durable

An independent tester of power cuts (a model) found it. The case of `archive restore` is among the archives' bugs.

**How it showed.** A power cut just after `setup new-ca` left the new CA on the card and the old key beside it. One after `recover plan` or `recover sign` lost the plan, or a signature.

**The cause.** These commands went round the code that replaces a file durably. `recover sign` cut the plan to nothing and wrote it again, so it could lose other members' signatures too. `setup init`, `setup store` and others made folders without syncing their parents.

**The fix.** Plans are replaced as every other file is. Folders are made by `disk.MakeDir`, and the CA's new key is synced once it has its name.

**Test.** `durable-commands.txtar` runs each command under `strace`. It fails if one writes a file in place, names a file before syncing it, or ends with a write or a name unsynced. It fails without the fix. The tester's two cases pass.

**An attempt that failed.** The check first tracked whole folders, and so blamed `cert renew` for a scratch file that it had already removed. It now tracks names. It also failed once under the race detector, since `strace` splits a call's line if another thread gets a signal meanwhile. It now leaves signals out. It is not used on `broker mark-restored`, since the vote log leaves its last seal unsynced on purpose.

The first fix replaced a plan that was a symbolic link, and left its target unsigned. An independent tester of the fix (a model) read that, and the link is now followed.

**Cost.** A few more syncs in each command. Signing a plan now needs leave to write in its folder.
