# A draft could found a cluster under earlier rules

**How it showed.** The member that assembled a draft deleted its `rules` line and the reading keys. Every member signed it with no warning, and a topic with two readers was then stored in the clear on all disks.

**Cause.** A file with no such line is of the first rules, as those of the first release are. `setup sign` took any version, and only a missing line showed it.

**Fix.** `setup sign` refuses a draft that is not for the newest rules.

**Test.** The script `draft-older-rules`.

**Cost.** A draft that an earlier release assembled must be assembled again.

**Found by** a tester, a model that did not write the code, on real processes.
