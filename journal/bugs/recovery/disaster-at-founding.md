# The simulator's admins never recovered from a disaster at the founding

**How it showed.** In seed 503723, one of 4,000 fresh ones, four of seven disks were lost 106 ms after the first start, and the cluster never decided a block. One of the three brokers that kept their disks had yet to be [enrolled](../../../docs/protocol.md#rejoining). The wiped ones could not enrol it, so it marked itself.

**Cause.** The simulator was wrong, and the product right. Its admins signed a plan only if it had every surviving broker as whole, and so never signed one.

The mark is needed. What that broker and its peers see is just what they would see if it had been set up again after voting, and its enrollers had lost their rolls. To call it whole would then let a plan promise that nothing is lost when something is. The mark costs nothing either, since more than f lost disks take a recovery anyway, and a broker that never voted is in no block's quorum.

**Fix.** The admins still wait until every survivor is heard. One may be marked only while its log has yet to be enrolled and it has cast no vote. `TestTheAdminsExcuseOnlyASurvivorThatIsNotEnrolledAndHasNotVoted` holds them to that.

**Tests.** `TestARecoveryLosesNothingThoughOneSurvivorWasNeverEnrolled` brings the case about on purpose, with acknowledged events, and with and without stores. It passed with no change to the product. `TestABrokerThatKeptItsDiskIsWholeAfterADisasterAtTheFounding` scripts what the seed did.

**Cost.** None. The plan counts that broker as marked, so it may warn of a loss where there is none.

**Found by** the simulator, run by a model.
