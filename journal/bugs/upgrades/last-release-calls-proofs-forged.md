# The last release called a true proof forged, and a sound archive changed

**How it showed.** After the vote for the eighth rules, `verify` of 0b27131f said of a new proof that "the producer's signature does not cover the event". Its `archive verify` called each new step damaged. Both run offline, at an auditor who hears of no vote.

**Cause.** Under the eighth rules each batch has a dated trailer, which that release takes for malformed. Nothing else in a proof or a head was new, so its guards against later formats did not fire.

**Fix.** The proof of a dated batch names the rules that it needs, in a new field, and a head has format 2 from the vote on. The last release answers both with `upgrade tallylog`. This release does the same for any later rules that a proof names.

**Tests.** The script `rolling-upgrade`, and `TestAProofFromALaterReleaseIsNotTakenForAForgery`. The head was checked with its finder's script.

**Cost.** Two bytes in a proof.

**Found by** a model that tested upgrades and wrote none of the code, on real processes, before any release had it.
