# A test of the upgrade from a jumped clock failed now and then

**How it showed.** `TestAClusterWhoseTimeJumpedPastEveryCertificateCanUpgrade` failed once in CI and twice in about 570 reruns, with "certificate client expired".

**Cause.** The test used its first client as soon as `Upgrade` had returned. But an upgrade takes force only once every broker has reported, and in the one failure that logged it, it had not yet. Block time falls some blocks later still. The first client has usually taken up its renewed certificate by then. If it has not, the refusal is right.

**Fix.** The test was wrong, and the product is unchanged. A client with the renewed certificate now appends until block time is back. The first client must then append and settle every event, as before.

**Found by** CI.
