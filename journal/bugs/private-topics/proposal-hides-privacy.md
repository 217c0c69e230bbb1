# A proposal's table did not show that it turned encryption on or off

**How it showed.** Approvers saw only a new retention age. One such proposal put a private topic's later events on all disks in the clear, and another stopped every worker that had no reading key.

**Cause.** The table was made from the fields that a user writes, with the others added by hand. `private` and `first_lanes` were forgotten. So were a member's published keys, which a proposer could choose for a newcomer, and the hashes in a vote of loss. `UpdateTopic` also cleared the flag whenever the readers changed, even if a second update put them back.

**Fix.** The table has a row for each of these, and is made from the configuration that brokers will put in force. A topic becomes open only by gaining a reader. From the sixth rules a newcomer starts with no published keys.

**Tests.** `TestAChangeOfAnyFieldHasARowInAProposalsTable` changes every field by reflection, also within encoded ones. See also `TestATopicIsPrivateUnlessItsReadersAreAllTheMembers` and `TestAProposerCannotChooseANewcomersTopicKeys`.

**Cost.** Tables have more rows, and `cluster history` lists published keys.

**Found by** an independent tester of privacy (a model), on real processes.
