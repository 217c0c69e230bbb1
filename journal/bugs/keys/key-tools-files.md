# Small faults in the tools for keys and plans

- One certificate of a retired CA in a member's folder made `cert list` and `setup reading-key` fail. Both now pass over such a file, and `cert list` names it. The script `new-ca` tests that.
- A recovery plan that was saved as UTF-16 or with a byte-order mark was refused, and joined copies that lacked their last newline lost signatures. Plans are now read as other text is, and each block is put on a line of its own. The tests are the script `recover` and `TestCopiesThatAnEditorSavedCanBeJoined`.
- A reading key that was appended to a key file with a byte-order mark, as UTF-16 or after a last line with no end was passed over, and said to be missing. Key files are now tidied as joined plans are. The test is `TestAReadingKeyIsFoundHoweverItWasAppended`. [A file that began in UTF-16](../commands/joined-after-utf16.md) needed a second fix.
- The manual said that `verify` sees a revocation. It works offline, and no cluster file holds revocations, which take no vote and have no proof. The manual now says that only `Client.Verify` does.

**Found by** a tester, a model that did not write the code, on real processes.
