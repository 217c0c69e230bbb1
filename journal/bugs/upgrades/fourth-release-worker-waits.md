# A worker of the fourth release waits with no error under retired rules

This is part of row R8 of the list of known faults, which came from [the journal](../../decisions/upgrades.md#retiring-the-first-three-rules). Later brokers pass on no join under the first three rules, and that worker does not look at the rules first. So it waits until the vote. `TestAWorkerThatJoinsUnderRetiredRulesIsToldWhyItWaits` is marked for it.

## An argument that no fix can exist

That program is released, so only what brokers send can change. It ends a join for three things alone.

- **A refusal in a signed result.** Those rules accept the join, and must execute as they did.
- **Word from f+1 brokers that the rules are too new for it.** That would be false, and would tell its user nothing of the vote.
- **A quorum that refuses its certificate in the handshake.** The handshake does not say that the caller will join, so that would lock out every program with the certificate, including the readers that must still be served and the admin who is to vote.

To let the join through would bring back [the skipped events](../groups/group-start-moved.md) for which those rules were retired. Waiting loses nothing.

An independent reviewer (a model) broke this: on paper, the second answer does end the silent wait with an error about the rules, and brokers could log the true cause, so its wording is a trade-off and no impossibility. So it is open. That was not built, since the false answer would also end every read and vote of the same client.

**Found by** the model that retired the first three rules.
