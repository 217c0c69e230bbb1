# A password did not admit another account's program on loopback

An independent tester of clients (a model) found this on real processes.

**How it showed.** With `--users` and no TLS, kcat was refused with the right password, though the manual admits it.

**The cause and the fix.** The account was checked whenever there was no TLS. It is now checked only if there are no users either.

**Test.** `TestAPasswordAdmitsAnotherAccountWithoutTLS` failed before, and the script passes.

**Cost.** Other accounts can try passwords, one for each connection. No attempt failed.
