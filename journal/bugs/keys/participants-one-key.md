# A participant's certificates shared one reading key

A model that compared the promises with the manual found it.

**How it showed.** `cert revoke` exited with 0 for a participant's reader, though that reader's key still opened later private events from a broker's disk. A certificate that was limited to one topic also held the key to all the participant's others.

**Cause.** Each publication of keys takes a version of the configuration, so participants could publish none. Their one reading key changed only by vote.

**Fix.** From version 6 of the rules a participant publishes as a voter does, within three bounds, since any number may be hostile. It lists only the private topics that it reads. It publishes once for each of those and for each number that it may revoke. And two seconds follow any participant's publication, in which a proposal can name the next version. Under version 5, `cert revoke` exits with 1 and says which vote must follow.

**A bug in that fix.** An independent tester of it (a model) had twenty participants issue certificates at once, and seven ran out of time waiting for their turns. The timeout now starts again with each new version, as the script `participants-publish-in-turn` shows.

**Not chosen.** Writers could derive a topic's public key from the participant's, with no publication. One topic's secret would then give away the participant's.

**Tests.** The scripts `limited-participant` and `participants`, and `TestAParticipantPublishesFewKeysSeldom`.

**Cost.** If a participant comes to read a private topic after it has issued a limited certificate for it, that holder waits for `cert reading-keys`. A holder that was given the whole key under version 5 has it until it is revoked.
