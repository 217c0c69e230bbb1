# A limit to groups did not cover other groups' history

## How it showed

Found by reading. A certificate that was limited to one group could read the ledger of any other group of its topics.

## Cause

A query for records was checked against the topic alone.

## Fix

Brokers refuse it if the certificate names groups, and not that one. `Prove` leaves those groups out. A certificate that names no group keeps the history of its topics, so that an auditor's proofs stay whole.

## Tests

`other-groups-history.txtar`.

## Cost

It needs no vote, but holds only once at most f brokers answer such a query. Descriptions of groups are still limited by topic alone.

## A second try at breaking it

It took the check out, and the test then failed.

**Found by** the models that reviewed the third release.
