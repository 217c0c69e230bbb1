# The audit demanded lanes for a member that may gain none

**Symptom.** `fewest-moves` broke in four of 15 runs at 5074838b, on crowded cores, each time for under a second. `keys` had workers with 6, 4 and 6 lanes at rest, and `archives` had 5, 3, 4 and 4.

**Cause.** The manual says that a member which lets most of its lanes get late gains no more, and that the rules against stalling can leave counts uneven. In both records a worker's session ended while most lanes of the short worker's member were 4 to 6 s late, so the loose lanes passed that member by. The check knew of penalties, which a description shows, but not of this rule.

The other records had 4, 4, 4, 4 and 0, where the late lanes were those of a dead worker, and its replacement got none. That was a fault of the product, which 747369c6 fixed.

**Fix.** The check now lets a worker be short if over half of its own member's lanes, and at least two, were seen to be late within the last second. As in the product, the lanes of a member's first unheard worker do not count. The step is then judged at the next even state, and may have as many more moves as were put off. The check still demands that the member gets its share once that second has passed.

**Test.** `TestOnlyItsOwnLateLanesExplainThatAMemberGainsNoneAndOnlyForASecond` has one case that must pass and eight that must break. The four records were also judged again. The two cases above now pass, and all three cases of a replacement with no lane still break.

**Cost.** This eases the check, by exactly the manual's rule. It goes by a lane's lag, while the product also discounts time that was nobody's fault, so it can excuse a member that the product would still serve.

**Found by** the check of the promises. The same model changed the check.

## Seen again

At e1665353, on very crowded cores, `tallylab audit --with results,recovery --duration 6s --rate 1000 --from 88202` broke `fewest-moves` once: five lanes moved where four had to. A worker died while another's lanes were all late, so one of its lanes moved twice. The check allowed for that only if two descriptions in a row showed the uneven counts, and here one did. A model that checked the promises found it.

The product kept the manual's rule, and the check was wrong: on crowded cores, descriptions were 1.4 s apart, so a state may be seen once or never. It now allows as many further moves as the late member's workers go on to gain, whether or not it saw the uneven state. That replaces the count of moves that were put off. A lane also counts as late if it could have become so before the next description.

The record now passes with the same 281 things judged. With a random third of its descriptions left out, it broke in 199 of 200 draws before, and in none after. `TestLanesThatPassedAWorkerByAreExcusedHoweverSeldomTheGroupIsDescribed` has four cases that broke before, and two that must still break. No earlier test of the check was changed.
