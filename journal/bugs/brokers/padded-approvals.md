# Padded approvals kept a recovery from being planned

**How it showed.** Two members approved 21 changes of address with nonces of 510 KB. `recover plan` then heard no broker.

**Cause.** The proof of a change keeps its approvals whole and for ever, and a broker sent all proofs with its account, in one frame.

**Fix.** Under the fourth rules, a proposal or approval with over 256 bytes of nonce and redundant encoding is refused. Under any rules, a broker sends the proofs that fit, and the command fetches the rest one at a time.

**Test.** `TestPaddedApprovalsDoNotPreventARecovery`, which also runs under the third rules.

**Cost.** What was padded before the vote stays in every checkpoint, and in a plan. Speed was not measured.

**Rejected, by reasoning.** If brokers left padded approvals out of blocks before the vote, followers of earlier releases would take that for censorship.

A second, independent reading of the fix and its tests found no fault.

**Found by** the models that reviewed the third release.
