# Folders that cannot be written

## How it showed

`inspect` and `recover export` failed on a backup or a disk that was mounted read-only.

## The cause

Every file of a data folder was opened for writing.

## The fix

Both commands open files for reading alone, which also enforces their promise to change nothing. It costs nothing.

## Test

`TestAFolderForReadingOpensNoFileForWriting`. Tests may run as root, so it checks how files are opened.

**Found by** the models that reviewed the third release.
