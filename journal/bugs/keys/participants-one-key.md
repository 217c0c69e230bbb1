# A participant's certificates share one reading key

This is row D22 of the list of known faults. A model that compared the promises with the manual found it.

**How it showed.** `cert revoke` exited with 0 for a participant's reader, though that reader's key still opened later private events from a broker's disk. A certificate that is limited to one topic also holds the key to all the participant's others.

**Cause.** Each publication of keys takes a version of the configuration, so participants may publish none. Their one reading key changes only by vote.

**Fix.** `cert revoke` now exits with 1 if the participant reads a private topic, and says that the certificate is revoked and which vote must follow. The script `participants` fails without that. The cost is that scripts which revoke such a reader see a failure.

**What is open.** The limited certificate still holds the whole key, as the marked script `limited-participant` shows. Honest brokers send it no other topic. To withhold the key would only drive users to certificates with no limits. The remedy is topics' keys for participants, under a quota of publications, and it was not tried.
