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

## Descriptions

Descriptions of groups were limited by topic alone. From version 6 of the rules they are refused as history is. `TestACertificateThatIsLimitedToOneGroupDescribesNoOther` shows it. `trace`, `group list` and the Kafka gateway's list go without such groups. A program that waits for another group needs that one in its certificate.

## A second try at breaking it

It took the check out, and the test then failed.

**Found by** the models that reviewed the third release.
