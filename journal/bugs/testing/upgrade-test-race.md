# A test of the upgrade from a jumped clock failed now and then

**How it showed.** `TestAClusterWhoseTimeJumpedPastEveryCertificateCanUpgrade` failed once in CI and twice in about 570 reruns, with "certificate client expired".

**Cause.** The test used its first client as soon as `Upgrade` had returned. But an upgrade takes force only once every broker has reported, and in the one failure that logged it, it had not yet. If the first client has not taken up its renewed certificate either, the refusal is right. With both forced, a model that did not write the change saw the old test fail in 20 of 24 runs, and the new one in none.

**Fix.** The test was wrong, and the product is unchanged. A client with the renewed certificate now appends until block time is back. The first client must then append and settle every event, as before.

**Found by** CI.
