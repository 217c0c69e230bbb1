# Withheld empty bundles stalled every append

## How it showed

A hostile member's relays sent 3 MB a second of empty bundles, and left f honest members out of each stream. With six stores each, those could not pull them as fast as they were ordered.

## Cause

The window counted an empty bundle as its 112 bytes, and a supplier counts a pull as 8 KiB at each store. So a member could have tens of thousands in flight.

## Fix

The window counts each bundle as at least 8 KiB. A broker that falls behind then stops reading that member's relays after a few hundred bundles, so no more are ordered than it can soon pull. Grants and the placing of streams still go by real bytes.

A member's bundles of under 64 KiB are also read no faster than its `max_streams` honest relays would send them, which is 2,667 a second by default.

## Tests

`TestEmptyBundlesThatRelaysWithholdDelayNobody`.

## Cost

Honest relays' small bundles fill the window sooner. Speed was not measured.

## What did not work, and what is left

Counting the padded size in a stream's rate too kept streams from being evened out over stores.

The window alone works only through the brokers that a quorum needs. When relays always left out the same honest member, it lacked 1,121 of 1,305 blocks after five seconds, which is why there is a rate too. With many more stores or streams than the tests have, that rate can still exceed what suppliers give.

## A second try at breaking it

It only compared the tests with their first form, and found them as strict. No new case was played.

**Found by** the models that reviewed the third release.

## With sixteen stores

A model found this by reading this entry. With sixteen stores each, the member that was left out had executed 122 of 294 blocks after the flood's first 6 s.

A member's small bundles are now also read no faster than three quarters of what f+1 members with the most stores supply. Lowering the rate alone left it at 148 of 192, so the burst falls with it. The test's case "the same with most stores" failed before.

With six stores and the default `max_streams` nothing changes. With sixteen stores among seven members, one member's relays may send 1,800 small bundles a second, where they had 2,667.

## Standing orders took the whole allowance

Unrelated changes made that case fail on most seeds. The member that was left out got under 200 bundles a second, where it needed 1,200.

A pull is charged once for each of the supplier's stores, since the one that is asked may have to search them all. A [standing order](../../decisions/standing-orders.md) is sent to every store, and none searches another. It was charged as a pull at each, so one order for at most eight bundles cost sixteen pulls. The waits made orders fail, and each that was placed again cost more.

An order now costs each store one store's part. Seeds 1 to 9 pass, where seeds 1 and 3 of the first three had failed. The fault is as old as standing orders.
