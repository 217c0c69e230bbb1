# Two of the lab's tests failed on a starved machine

## How it showed

On two cores of a crowded machine, a short audit waited in vain for a change of stores, and a lab run on two hosts had no acknowledgement for 9 s.

## The causes

The product did not stall in either. In the audit, each description took 2 to 5 s before the first fault, and they went on being answered while it waited. Its command had 10 s for a proposal and four approvals, and an outage and that pace made it run out three times. Each try left its proposal open, so all later ones were refused, as a member may have three.

In the lab's run, a broker's threads waited for a core for 99% of their ready time, and each broker got at most a twentieth of one. The first acknowledgement came 3.7 s after the leader's death. The test failed for the deadlines of its timetable, and no promise was broken.

## The fix

The audit withdraws what its last try left open. That was checked with forced timeouts, and has no test of its own.

## An attempt that was undone

The audit doubled a timeout that ran out, and a run on two hosts was played again on a slower timetable if its report showed starvation. Both passed on two cores beside 24 busy loops. But that changes a fault test's limits and reruns it, so a real stall could pass. These tests keep real time, and can still fail on two cores that other work has taken.

**Found by** the model that ran the suite on two cores.
