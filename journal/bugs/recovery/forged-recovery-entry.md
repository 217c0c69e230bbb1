# A recovery that one member wrote into a file spoilt every later export

**How it showed.** One member added a `[[recovery]]` entry with a huge term to the draft, or to a file that it handed out. The fingerprint does not cover it. Every honest export then had that entry in the place of the real ones, so a lost event's proof verified and true ones were refused.

**Cause.** An export, a kept copy and `Client.Verify` took whichever list had the later term, the file's or the brokers'.

**Fix.** An export and a kept copy have the brokers' list, and never the file's. `Client.Verify` drops the file's list once an ordered read has shown the real one. A copy notes the term that its file claimed, only so that this claim does not later [cast doubt on it](kept-copy-outranks-export.md). `setup sign` and `setup finish` refuse a draft with a recovery or a change.

**Tests.** `TestARecoveryThatWasWrittenIntoAFileHidesNoRealOne`, and `TestADraftCannotTellOfAPast`.

**Cost.** An export from a file that lists a later recovery than the brokers name needs a quorum. A false `unlisted_recovery` was still copied by an export that got no ordered read, and [now needs a quorum too](export-in-a-stall.md). Offline, `verify` must still take the list of the file that it is given.

**Found by** a tester, a model that did not write the code, on real processes.

## Closed by eras

Recoveries in a file are now certificates. An unsigned entry can only keep first-era proofs from being believed. See [the signed chain](../../decisions/signed-chain.md).
