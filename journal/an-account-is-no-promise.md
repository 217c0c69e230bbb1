# An account is no promise

At 9d8c7ae, two liars and one lost disk forked the log in a recovery whose plan said that nothing was lost. The whole brokers went on voting in the old term after they had given their accounts.
The liars showed them a WRITE that they had held back, collected the ACCEPTs, and so had a decision that the plan knew nothing of. The manual had named late votes as a danger, but blamed them on broken links. The test that shows the fork cuts no link.

| Option | Result |
|---|---|
| A broker stops voting when it gives an account | Not built. Any one admin could halt a healthy cluster |
| A second round of calls and signatures, in which brokers promise | Not built. Admins would sign twice, and the promise would need a record of its own on disk |
| Marked brokers wait for 2f+1 CHANGEs, as a leader does | Unsafe on paper: the one honest, whole voter for the block may be among those left over |
| Marked brokers wait for the CHANGE of every whole broker, and take the latest lock | Chosen. A CHANGE already says "I have left, and this is my lock", is signed, and is synced first. It only had to go to everyone |

I had turned the last one down before, because one liar can then block every plan. That is true, and `recover plan --without` answers it. Leaving out a liar costs nothing, since it was counted against the 2f already.

I first meant the wait to end with the plan's height. But a marked broker can be carried past that height by a late decision, and the next height is safe only if the plan's height was right. So the wait lasts until the CHANGEs
come at some height, or the broker's rejoin is ordered. The argument in the manual then needs nothing from the accounts but who is whole.

Two tests had brokers that are whole in the plan send no CHANGE at all, and expected progress. That is now a stop, by design. In both, the CHANGE now arrives, and all else is still withheld.

The simulator had never found the fork, since its liars forgot their votes with their disks. They now keep the WRITEs that the survivors missed, and show them once a plan is made.
With a disaster forced into nearly every seed and the wait taken out, 6 of 150 seeds forked. With the wait, none of 2,500 did; 883 of them showed late votes, and 441 liars had to be left out.

## A proof that hid a lock

No signature covered the proofs of changed keys in an answer, and locks were checked only under the latest keys. So adding a proof early, or leaving one out, dropped a lock in silence.
Each account now signs the version of the last change, and a lock for a block from before the latest change counts under the former keys.

I did not refuse a plan that holds a lock which cannot be checked, as I first meant to. Any liar could then spoil every plan with a few bytes, and since marked brokers now get the locks from their holders,
a lock that the plan lacks is not lost. The plan names that broker instead.
