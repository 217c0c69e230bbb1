# A thief kept out its own revocation

**How it showed.** In three ways. A stolen producer's key asked for long answers, and the debt held its member's admins too. A stolen admin's key filled the list of 4,096 revocations with junk, and a change of CA did not empty it. A standalone relay went on carrying a revoked key's batches.

**Cause.** The request channel had one meter for each member. The list and the rate of revoking were shared by all admins. A revocation keeps the configuration's version, and a relay asked for the configuration only when that rose.

**Fix.** Up to eight admin keys of a member have a meter each, and divide one rate. Each also has one connection outside the admins' shared limits. One key's first revocation is queued ahead of another's second. From the fourth rules, each admin's key has a reserve of 16 numbers that neither a full list nor a spent rate can take, up to 1,024 for a member, and retiring a CA gives room for 4,096 more. Brokers tell relays how many revocations they have, and a relay reads the configuration, at most twice a second, when f+1 have more.

**Tests.** `TestTheThiefOfAProducersKeyCannotKeepOutItsRevocation`, `TestTheThiefOfAnAdminsKeyCannotKeepOutItsRevocation`, `TestTheDebtOfAStolenAdminKeyCannotKeepOutItsRevocation`, `TestAStolenAdminKeysRevocationsCannotHoldOffItsOwn`, `TestAStolenAdminKeyCannotUseUpAnotherAdminsConnections`, `TestAThiefSpendsOnlyItsOwnKeysReserve`, `TestAMemberCanRevokeAgainOnceItsOldCAIsRetired`, `TestARetiredCALeavesWholeRoomAndItsRevocations` and `TestARelayStopsCarryingARevokedProducersBatches`.

**Cost.** A hostile member can use the request channel's rate twice. A member's list can reach 9,216 entries, and snapshots gain a field. Speed was not measured.

**What was rejected.** Dropping a retired CA's entries. A change of CA renews every certificate in the member's folder, revoked ones included, so dropping the entries would bring a revoked key back. Room is therefore given anew for the first 4,096 old entries only, and `member replace` empties the list.

**A second try** undid the fixes for a stolen admin's debt, queued revocations, connections and reserve, and saw each of those four tests fail. It also found that a hostile leader could order only the revocations of a stolen admin's key, and stay in office, since any revocation of a member let it off the rest. Now a member's last 64 revoking keys take turns. An honest leader orders the one that has waited longest first, and from the fourth rules a leader is let off a revocation only by one whose key's turn came no later. `TestALeaderCannotOrderOnlyTheRevocationsOfAStolenAdminKey` shows it, and `TestAMembersManyAdminsCannotMakeAnHonestLeaderLate` guards the other side. Nothing that is executed or stored changes. A leader that has just restarted has forgotten the turns, so a hostile member with many admins might make it look late for a few blocks, which was not tried.

**A third try** read the turns afresh, and found no way for the thief of one admin key to keep another from its turn. Sixteen stolen keys can fill the front of a broker's queue, where the turns are taken. A leader that has forgotten the turns still takes each broker's evidence first once in as many blocks as there are brokers. None of this was run.

**Found by** the models that reviewed the third release.

## The thief of many admin keys

Each of those places was for the first few keys to come, so eight stolen keys took every meter, and sixteen every reserved connection and the front of the queue. A wider front would only have moved the number.

No thief of keys can get a newer certificate, and the member can. So a newer one now takes the place of the oldest in all three, and goes first among keys that have had no turn. From version 6 of the rules a leader owes that order. `TestTheThiefOfSixteenAdminKeysCannotKeepOutARevocation`, `TestTheDebtOfManyStolenAdminKeysCannotKeepOutANewerOne` and `TestAStolenAdminKeyCannotUseUpAnotherAdminsConnections` show it. Where more than seven admins' keys are connected at once, an older one may have to dial again. An admin whose certificate is no newer than the stolen ones is still kept out, and `TestTheThiefOfSixteenAdminKeysCannotKeepOutAnAdminThatIsNoNewer` is marked for that.

The thief of 64 admin keys could also spend the whole reserve of a full list, and the member then had to change its CA. Any share by key only moves that number. So from version 6 of the rules, the CA's own key has a reserve of 1,024 numbers, and no admin can revoke that key. If `cert revoke` fails for a limit or a timeout, it tries again under a new certificate for that key, which is also the newest. `TestTheThiefOfAnyNumberOfAdminKeysLeavesTheCARoom` and `TestTheThiefOfManyAdminKeysCannotMakeCertRevokeFail` show it.

In an outage the command now waits for twice its timeout. It needs the member's folder, so `Admin.Revoke` alone can still be kept out. A list that thieves have filled under two CAs in turn reaches its bound of 9,216, and then takes `member replace`.

## An argument that no fix can exist for a send that was turned back

That row also says that such a send stays on disks under a revoked reader's key. `TestNoDiskKeepsASendForAReaderThatWasRemovedMeanwhile` is marked.

A send must be stored before it is ordered. Let its bytes reach a hostile broker while the reader's key is in force, and let the revocation be ordered first. Until then the run is the same as one with no revocation, in which the send must go out. So no wait or check by the producer prevents it, and refusing the send afterwards takes back no bytes. To hold the revocation until all such sends have ended would let a silent producer delay it for good. Honest brokers could erase their copies, but the hostile one keeps its own.

An independent reviewer (a model) broke this: on paper, a producer could split the send's wrapped key so that it takes f+1 brokers' shares, which honest brokers release only once the send is accepted and otherwise erase, leaving hostile ones nothing that the revoked key opens. So it is open. That was not built, since every reader, archive and export would then need f+1 brokers' shares for each envelope.

An admin that is no newer than sixteen stolen keys, and a send that was under way, have since moved from the known issues to [the manual](../../decisions/limits.md#a-second-list).
