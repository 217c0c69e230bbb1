# Overdue lanes kept a member above its ceiling

**How it showed.** A member had 9 lanes of 20, where its ceiling was 8, and nobody was held back.

**Cause.** It had taken overdue lanes while another member was held back. When the ceiling fell, the assignor gave one back to that member, which had had its turn, so the move was called off.

**Fix.** Under the sixth rules the lane goes to the least burdened worker of a member that may take it.

**What did not work.** The first guess was that turns handed out loose lanes without regard to the ceiling. Mending that changed nothing, and it was undone. A run of 2,000 cases then failed in another way, which was the test's own: it took a penalty for ended up to half a second before the review that ends it.

**Tests.** `TestLanesThatCannotGoBackKeepNoMemberAboveTheCeiling` fails without the fix.

**Cost.** None was seen.

**Found by** the property test `TestAnyPacesKeepEveryLaneOwnedUnderTheCeilingAndSurviveRestarts`, by chance.
