# A test of the upgrade from a jumped clock failed now and then

**How it showed.** `TestAClusterWhoseTimeJumpedPastEveryCertificateCanUpgrade` failed once in CI and once in 40 reruns, with "certificate client expired". Both failures ended within 0.6 s, and runs that pass take about 4 s.

**Cause,** from the code and those times. The test used its first client as soon as the vote was done. Block time falls only some blocks later, since the upgrade voids all earlier reports. In a slow run that client has taken up its renewed certificate by then. In a quick one it has not, and the refusal is right.

**Fix.** The test was wrong, and the product is unchanged. A client with the renewed certificate now appends until block time is back. The first client must then append and settle every event, as before.

**Found by** CI.
