# A liar paced the producer that a contest relies on

**Symptom.** Seed 207 failed at `c7d84f9c`: an owner kept a lane that was not flooded 11 s behind.

**Cause.** A contest's load came from the first member, whose broker lied in this run. A garbled answer asked for the longest pace, and a producer gives its own member's relay up to 5 s. So no events came for over 4 s. With none coming, a group takes an owner that has lately been working for a busy one, and gives it 16 stall ages instead of 8. The check allows 11, since it assumes a steady load.

**Fix.** The load comes from the first member that does not lie. The check, its limit and the product are unchanged, and the seed passes. Nobody but its author has read the change.
