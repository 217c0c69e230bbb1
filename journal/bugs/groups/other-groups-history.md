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

It needs no vote, but holds only once at most f brokers answer such a query.

## Still open

Descriptions of groups are limited by topic alone. This is part of row S8 of the list of known faults, and `TestACertificateThatIsLimitedToOneGroupDescribesNoOther` is marked. The refusal is one line under new rules. But `trace` and the Kafka gateway describe other groups of a topic, and must first learn to go without. That was not tried.

## A second try at breaking it

It took the check out, and the test then failed.

**Found by** the models that reviewed the third release.
