# Failures of the last check

All of these failed at `af62766`. [The silent link](../brokers/cut-sibling.md) and [the seed](../groups/last-lane-stays-late.md) have since been fixed.

The audit had two failures. In `relays`, the check was wrong: it waited for producers to hang up on every voter, though they had come to keep f+1. It now expects that, and the run holds. On three cores that two such runs shared, it broke two of its conditions on slowed servers, which was not traced. `outages` has held in each run since, so its failure is neither traced nor cleared.

`TestSilentLinksBetweenSiblings…/one_link_of_three` takes 1.76 s against its limit of 1.5. It began to fail with `cfae218`, but undoing that made its other case take 2.4 s. So that commit only moved the timing. The case is unchanged, and is marked as a known bug.

Seed 5000192 fails `lanes-on-time` under rules 4.

Of the audit's 30 runs, 28 held. These are the beginnings of the other two reports:

```
BROKEN outages in 144 s (tallylab audit --with outages,pauses --duration 9s --rate 1000 --from 5); broke: outages-cost-no-lane
BROKEN relays in 193 s (tallylab audit --with relays,crowding --duration 4s --rate 1000 --from 24); broke: producers-move-safely
```

Much later, `return` broke `progress` once on a busy machine: amid 183 faults, no honest leader proposed enough eager blocks within 90 s. That wait took 6 and 10 s in two more runs, and 7 and 23 s on the code from before the latest fixes. It was not traced.
