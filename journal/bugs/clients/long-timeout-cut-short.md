# A request that is under way as an outage begins gives up after 40 s

**How it showed.** With `--timeout 200s` and an outage of 50 or 60 s, `topic describe` exited with 3 after 40 s. A `consume --group` that was just starting did so as the brokers came back. With an outage of 25 s all succeeded.

**Cause.** A signed request's deadline is cut to its lifetime and a grace for the result. A read could then be signed again, but is not.

**Fix.** A read is signed again once no result of the last signature can come. Other requests still end then as unknown, since a second signature could execute them twice.

**Test.** `TestAReadOutlastsAnOutageThatIsShorterThanItsDeadline`.

**Found by** a tester, a model that did not write the code, on real processes.
