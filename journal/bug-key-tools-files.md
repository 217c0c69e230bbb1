# Three small faults in the tools for keys and plans

- One certificate of a retired CA in a member's folder made `cert list` and `setup reading-key` fail. Both now pass over such a file, and `cert list` names it. The script `new-ca` tests that.
- A recovery plan that was saved as UTF-16 or with a byte-order mark was refused, and joined copies that lacked their last newline lost signatures. Plans are now read as other text is, and each block is put on a line of its own. The tests are the script `recover` and `TestCopiesThatAnEditorSavedCanBeJoined`.
- The manual said that `verify` sees a revocation. It works offline, and no cluster file holds revocations, which take no vote and have no proof. The manual now says that only `Client.Verify` does.

**Found by** a tester, a model that did not write the code, on real processes.
