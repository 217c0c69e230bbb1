# A broker that kept its disk is marked if its peers lose theirs at the founding

This bug is open, and no fix was tried.

**How it shows.** In seed 503723, one of 4,000 fresh ones, four of seven disks are lost 106 ms after the first start, and the cluster never decides a block.

**Cause.** One of the three brokers that kept their disks had yet to be [enrolled](bug-founded-again.md). The wiped ones cannot enrol it, so it marks itself. The simulator's admins plan a recovery only while all three are whole, and so never do. Real admins could recover, since nothing had been acknowledged, but that was not run for this case. Either the simulator must not count such a broker as a survivor, or enrolment must outlast the recovery.

**Test.** `TestABrokerThatKeptItsDiskIsWholeAfterADisasterAtTheFounding` is marked as a known bug.

**Found by** the simulator, run by a model.
