# A broker could not start on a folder that root had marked

An independent tester of the manual (a model) found it. The fifth release did not have it.

**How it showed.** The Debian unit runs a broker as its own user. Root ran `broker mark-restored`, which succeeded, and the broker then exited with "open data/anchor: permission denied".

**The cause.** The command had come to make new files in the folder, and those belonged to whoever ran it. Any other command that root ran on a server's folder could do the same.

**The fix.** When root makes a file in a server's data folder, it gives it to the folder's owner. Refusing root was not chosen, since the released step worked for root. A backup's files stay root's, so that the owner of the folder that it goes to gains no data.

**Test.** `TestRootLeavesAFolderThatItMarksToItsOwner` fails without the fix, and the tester's case passes. It runs only as root.

**Cost.** One more system call for each such file. No attempt failed.
