# A hostile leader kept honest requests out, and stayed

**How it showed.** A leader that took no request from clients, helped by one member that sent 500 KB requests, ordered no honest request at all and was never replaced.

**Causes.** All members shared one budget for forwarded evidence, and a sample that passed it lost all its requests. A sample took each member's four oldest requests even when those were about to expire, and so were not owed. And a leader that ordered just the four met every sample.

**Fix.** A sample holds only requests that are owed. Each member has its own part of the budget, and its first four requests of up to 1 KiB are free. Requests that three blocks with room have passed over go to the leader too, as backlog, up to the member's share of a block. All of it is outside execution.

The change moved the timing of `TestAPeerPaysForTheSignaturesInBlocksAndRequests`, which then showed that all the frames that waited for a peer's debt were checked at once, before any was charged. A broker now drops forwarded requests and blocks of far heights unchecked while a link has much unpaid work.

**Tests.** The three in `order/sampled_requests_test.go`.

**Cost.** `OrderDue` has a new field, which earlier releases ignore. So a leader whose report names earlier rules is sent the backlog as plain requests. Speed was not measured.

**Limit.** A follower cannot tell a deaf leader from a client that does not send to it, so it can time only what it forwards. Under such a leader a member of seven is sure of about 80 small requests and 146 KiB a second, and no more.

**A second try.** An independent try at breaking the fix gave each follower a flood of its own, of small, large or dear requests, and the leader none, beside liars that backed any complaint. No honest leader of this build was replaced (`TestFloodsThatOnlyFollowersGetDeposeNoHonestLeader`). One that ignored the new field was, which plain requests to such a leader mended. Those went when the third rules were retired.

**Found by** the models that reviewed the third release.
