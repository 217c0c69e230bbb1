# A producer could stay with a slow relay for any time

**How it showed.** `TestAProducerLeavesASlowRelayForAnotherOfItsMembers` failed after an unrelated change gave it other random numbers. Over eight seeds, the last release took between 6 and 18 s to move, and the test allows 10.

**Cause.** A producer left a slow relay by a fresh draw of one in three each second, which has no bound.

**Fix.** It leaves at one of its next three chances, by lot. The same eight seeds take 5 to 7 s.

**Cost.** A relay that stays slow for three seconds sheds all its producers, where it shed about 70%. That was not measured under load.

**Found by** a model that was fixing other bugs.
