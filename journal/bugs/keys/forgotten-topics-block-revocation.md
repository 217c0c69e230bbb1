# Certificates that named forgotten topics kept any key from being replaced

**How it showed.** A member's live certificates named 70 forgotten topics. `cert revoke` of another reader then failed with "list at most 320 topic keys", every time, and the revoked key opened a later event from a backup.

**Cause.** A publication had a key for each listed topic and each name in any certificate. A cluster that forgets topics lists 256, which left room for 63 names.

**Fix.** A name that the history of votes has can never come back, so it gets no key. Keys for topics that are yet to be made give way whenever keys are replaced: those that do not fit, or all once brokers would take no more of them. The command names those topics. Their events go under the member's own key until `cert reading-keys` runs, as for any limit such as `sal*`. A new certificate that would pass the limit is still refused.

**Tests.** `TestForgottenTopicsGetNoKeys` and `TestTopicsThatAreYetToBeMadeNeverKeepAKeyFromBeingReplaced`.

**Cost.** None is known.

**Found by** an independent tester (a model), on real processes.
