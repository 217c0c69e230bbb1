# Two of the lab's tests failed on a starved machine

## How it showed

On two cores of a crowded machine, a short audit waited in vain for a change of stores, and a lab run on two hosts had no acknowledgement for 9 s.

## The causes

The product did not stall in either. In the audit, each description took 2 to 5 s before the first fault, and they went on being answered while it waited. Its command had 10 s for a proposal and four approvals, and an outage and that pace made it run out three times. Each try left its proposal open, so all later ones were refused, as a member may have three.

In the lab's run, a broker's threads waited for a core for 99% of their ready time, and each broker got at most a twentieth of one. The first acknowledgement came 3.7 s after the leader's death. The test failed for the deadlines of its timetable, and no promise was broken.

## The fixes

The audit withdraws what its last try left open, and doubles a timeout that ran out. It has the same 90 s in all.

A run on two hosts is played once more, with a slower timetable and the same checks, only if it broke no promise, its only problems are of time, and its report shows that processes mostly waited for a core. Any other failure stands.

## Cost

On a starved machine each of the two tests that play on two hosts can take about three minutes more. There, a rare stall of the product could pass for starvation, so progress beside liars is left to the simulator to judge exactly.

**Found by** the model that ran the suite on two cores.
