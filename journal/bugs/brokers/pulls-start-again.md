# Pulls over a narrow link started again and again

## How it showed

Behind 4 Mbit/s, a broker that had to pull bundles of 1 MB did not get the second within 20 s.

## Cause

A pull passed over each peer after three times its usual delay, and 2 s at most, and then began another round. Every peer sent the bundle, several times.

## Fix

A peer whose bytes are arriving is not asked again. No other is asked while f+1 are bringing the bundle, since one of those is honest. Fewer are waited for only as long as f+1 have lately needed, or eight times the quickest peer's time when even that is slow. No f members can raise either alone.

Going by the quickest peer alone was not enough, because empty bundles made every peer look quick again.

## Tests

`TestANarrowLinkCarriesEachPulledBundleAboutOnce` and `TestTwoPeersWhoseBytesNeverStopArrivingHoldUpNoPull`.

## Cost

The first bundle still comes f+1 times, so ten of 1 MB took 12 MB. If f+1 peers are all silent, the next is asked after 350 ms, where it was 20.

**Found by** the models that reviewed the fourth release.
