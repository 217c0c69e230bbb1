# A worker that had renewed its certificate lost its lanes

## How it showed

Once its first certificate had expired, any member's revocation ended its session as denied.

## The cause

A session kept the certificate that it joined under, and every change of the configuration judged it by that.

## The fix

Under the fourth rules a commit puts the session under the certificate that signed it, if that is for the same key and could join the group. A worker with nothing to commit sends an empty commit after a renewal.

## The tests

`TestAWorkerThatRenewedItsCertificateKeepsItsLanesWhenAnotherMemberRevokesSomething`.

## The cost

An idle worker sends one more request for each renewal. It needs the vote for the fourth rules.

## A second try at breaking it

It read the change, which needs the fourth rules and checks the new certificate's limits, and found nothing. It ran no new case.

**Found by** the models that reviewed the third release.
