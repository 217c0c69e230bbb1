# The audit waited for a low disk that never came

**How it showed.** `tallylab audit --full-disks --rate 9000 --duration 12s --from 13` "waited in vain for full disks to stop appends", so the drain was never judged.

**Cause.** Appends had stopped, but the wait also demanded that an honest broker report a low disk. Rules 7 hold a topic's sends a little before that.

**Fix.** The wait still demands that no lane grows, and that status says why: a low disk, or held sends of the audit's topic. No check of the judge changed. The disks of a set size now also count the spool's nameless files. The server adds those back as free, so the room had been overstated. The same command, run once, held: all sends were held, no honest disk was low, and no honest broker had gaps.

**What it no longer shows.** A run that stops at the hold does not show that disks which really filled, and refused different bundles, drain unaided. The fault that fills a disk of no set size still leaves the spool's files out.
