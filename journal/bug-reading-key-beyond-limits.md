# A reading key ignores its certificate's limits, and outlives its revocation

## How it showed

This is open. A holder that was limited to one topic opened another topic's event from a copy of a broker's folder.

## Cause

A member has one reading key for all its topics, and every reader's key file has it. Revoking a certificate cannot make its holder forget a key.

## Tests

`reading-key-beyond-limits.txtar` shows the first half, and is marked as a known bug.

## Other ways, and what remains

No fix was built. A writer must find a topic's key from public facts, and with X25519 that means multiplying the member's key by a public number. Whoever has the secret of such a key divides by that number and has the member's. So each reader would have to put a key for each topic in the configuration, which changes proposals, cards and the making of a topic.

No scheme can close earlier events to a holder that has had their key. Replacing the reading key closes later ones, and under the fourth rules the cluster then turns back whatever is still encrypted for the old key.
