# An early proof of a change of keys stopped the cluster

**How it showed.** Two liars showed the others the proof of a member's new keys before the block that enacts it was decided, and fell silent. The honest brokers cut off that member's broker, whose vote the block needed, and never decided another.

**Cause.** A proof moves a process's trust at once, and connections and reports were judged by that alone. Agreement was still under the old keys.

**Fix.** While a voter's trust is exactly one version past its agreement, it also admits the brokers of the configuration that agreement is under, and takes their reports. A broker with the new key displaces one with the old, and never the reverse. Clients under old keys stay out, and offers of checkpoints count only under the newest keys. This is outside execution.

**Tests.** `TestAProofOfAChangeThatIsNotYetInForceCutsOffNoBroker`, and `TestOldKeysAdmitABrokerOnlyUntilAgreementHasPassedTheirChange` over TLS.

**Cost.** A voter that is one version behind talks to the holder of the replaced key until it has caught up, as it did before it saw the proof. Speed was not measured.

**Rejected, by reasoning.** To hold trust back would cut off the same member once it restarts with its new keys, and it may be the only honest holder of the decision.

**A second try.** An independent try at breaking the fix found two ways in which the old key still kept out the new. It could use up the member's allowance, so that the new key's calls were refused, and it could answer a broker's own call, which displaced any link. The new key now displaces the old whatever the allowance, and the old never displaces the new, whoever dialled. `TestANewKeyDisplacesTheOldAndNeverTheReverse` and `TestAnOldKeyThatAnswersACallDisplacesNoNewOne` failed before.

**Found by** the models that reviewed the third release.
