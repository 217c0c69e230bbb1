# A reading key ignores its certificate's limits, and outlives its revocation

## How it showed

A holder that was limited to one topic opened another topic's event from a copy of a broker's folder. A revoked holder likewise opened an event that was sent after its revocation.

## Cause

A member has one reading key for all its topics, and every reader's key file has it. Revoking a certificate cannot make its holder forget a key.

## Tests

`reading-key-beyond-limits.txtar` and `reading-key-after-revocation.txtar` show the two halves. `limited-private-reader.txtar` and `topic-keys.txtar` show what must keep working.

## Fix

Under the fifth rules [each topic has its own keys](../../decisions/topic-keys.md). The rest of this file is from before that.

## Other ways, and what remains

One fix was tried: to give a limited certificate no reading key. The first test then passed, but `limited-private-reader.txtar` failed, since the holder could not open its own topic. `cert issue` works offline, and a limit may name topics that are yet to be made, so it cannot tell who will need the key.

A holder that can open one topic's events must lack the key to another's, so there must be a key for each topic. A writer must find a topic's key from public facts, and with X25519 that means multiplying the member's key by a public number. Whoever has the secret of such a key divides by that number and has the member's. So each reader would have to put a key for each topic in the configuration, which changes proposals, cards and the making of a topic.

No scheme can close earlier events to a holder that has had their key. Replacing the reading key closes later ones, and under the fourth rules the cluster then turns back whatever is still encrypted for the old key.

A writer knows only the configuration, and all of a member's holders have the same secret. So no writer can shut out one holder until the configuration has a key that only the others were given. `cert revoke` cannot make that change by itself, because the other holders' key files are on other machines, and all their lanes would wait.

Fixes do exist, and none was built. Identity-based encryption would give a key for each topic's name from one public key, at the price of a new kind of key, card and envelope. It would not help with revocation. Or a member could keep its key in a server that opens envelopes for certificates that it has checked. That would close both halves, but the member could then read only while that server is up, and the key would be online.

Two smaller changes were weighed on paper, and lost. `cert issue` could withhold the key where every topic that a limit names is open to all. But it knows only the founding topics, as they were then, and a holder of any private topic would still open all the others. A revocation could withdraw the member's reading key from the configuration. But writers then wait, so one member could stop every private topic that it reads, with no vote. If they left that member out instead, it could never open those events.

**Found by** the models that reviewed the third release.
