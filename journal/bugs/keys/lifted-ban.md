# A ban that was lifted kept a member from signing a recovery

**How it showed.** A member was banned, had its keys replaced, and was let back. When a recovery later needed its admin, `recover sign` said that it was banned, and the cluster stayed stopped. `verify` showed its true disclosures only as claims.

**Cause.** A cluster file has the configuration of the last change of members, with the bans of that moment. Lifting a ban is no such change. A broker with an empty disk knows only the file, and one on a backup knows only the bans of the backup's time.

**Fix.** A ban counts against no signature of a recovery, in the tools or in a broker, since a stopped cluster can neither lift a ban nor show that it was lifted. `verify` takes no ban from a change in a file, but only those that were in force at its export. `Client.Verify` still goes by the bans in force.

**Cost.** A member that is really banned can be one of a plan's 2f+1 signers, as any of the f hostile members always could. A broker that last heard of a ban still refuses that member's connections until it has caught up, so another member's admin runs `recover plan` and `recover apply`.

**Tests.** `TestABanInAClusterFileKeepsNobodyFromSigning` and `TestAReaderWhoseBanWasLiftedCanDiscloseAnEvent`.

**Found by** a tester, a model that did not write the code, on real processes.
