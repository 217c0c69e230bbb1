# A hostile leader could shut out an honest member, and keep its place

**How it showed.** A member ran a Kafka gateway with readers of four live topics. Of that member's requests, the leader ordered only the gateway's descriptions. Its producers could not start, its worker lost its lanes, and no follower complained.

**Cause.** Four descriptions fill a member's share of a block, and a full share excused the leader for all of that member's other requests.

**Fix.** Requests have a rank: light before heavy, and then by expiry. Under the sixth rules, a full share excuses the leader only for requests that rank no sooner than all that it took. An honest leader sorts forwarded requests by rank when they overfill a share, so one block of its own meets every follower's sample. Execution is unchanged.

**What would not work.** To go by the order of arrival lets a hostile member frame an honest leader, since it can give each broker another order. To demand a request after so many blocks gave a censored member only a few requests a second.

**What is left.** A heavy request that may live for 30 s can wait 20 s behind a steady supply of heavy ones that live for 10. It can wait until it expires if its member's light ones fill every block's share.

**Cost.** When a member overfills its share, its forwarded requests may change places.

**Tests.** `TestFreshDescriptionsExcuseALeaderForNoOtherRequestOfTheirMember` fails without the fix. `TestOneBlockOfAnHonestLeaderMeetsWhatEveryFollowerForwardsOfAFlood` fails without the leader's half of it.

**Found by** an independent tester of the core (a model), on real processes.

What is left is open, and `TestFreshLightRequestsExcuseALeaderForNoOlderHeavyOne` is marked for it.
