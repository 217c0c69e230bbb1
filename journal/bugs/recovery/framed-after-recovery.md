# Honest brokers were framed with roots of a given-up history

## How it showed

A client kept the roots that brokers had signed, and handed them in after a recovery had used their heights again. Every honest broker was marked `LIED`. Proofs of lost events also still verified.

## The cause

Roots, heads and attested answers named a height or an offset, and not their history.

## The fix

After a recovery under version 4 of the rules, each of them carries that recovery's term. Evidence holds only if all its statements name one term, and a producer takes no result from before the latest recovery that it knows of.

No signature can show that its block was given up later. So an exported cluster file lists the recoveries, and `verify` refuses a proof whose event or records they gave up. A client also goes by the recoveries that it has heard of. The list is not signed, since it can only make a check stricter.

## Tests

`TestNoHonestBrokerIsCalledALiarAfterARecovery`, `TestNoBrokerKeepsEvidenceFromBothSidesOfARecoveryUnderTheThirdRules`, `TestAProofStandsOnlyIfItsBlocksWereKept` and the script `recover-lossy`.

## Cost

A root grows by nine bytes after a recovery. A liar that names a false term leaves no evidence, though it is still not believed. A recovery ends true evidence of false histories too, since heads name no height. A verifier whose cluster file predates a recovery cannot know of it, and no file lists one before the vote for version 4, since earlier releases could not read it.

## Statements that name one history and are of two

A later reading found two such cases, and each was reproduced.

- **A recovery under version 3 is named by nothing.** Brokers declined such evidence, but `verify` accepted it, and so did `status` from one hostile holder. Proofs of the lost events verified.
- **A recovery can replace the two blocks below its first.** One broker alone locks a block, the others decide another at that height, and their disks are lost. The recovery decides the locked one, which names the old history just as the lost one did. So honest roots contradict each other under version 4 too. Execution cannot mark that block, since brokers may have decided it in different terms.

Evidence is now judged against the list of recoveries wherever it is used: by `verify`, by a client that fetches it, and by a broker each time that it shows it. It falls if a root names a history that a recovery ended, unless its height is more than two below that recovery.

A proof of an event in those two blocks is refused too, unless brokers made it after the recovery, or the recovery confirms its block as below. Under version 3, where no proof names a recovery, one stands only if its block is below those two and no later in date than what was kept, or if its session or worker has an id from after the recovery. Once version 4 is in force, brokers name an earlier recovery in their answers too, so an event that is refused wrongly can be proved again.

At first dates told these apart, so as to refuse no sound proof. But a hostile leader can give a lost block the date of the lock that replaces it, and clocks can be put back before a plan. Such a proof holds nothing that a sound one lacks, and chapters keep no block's hash that brokers could add to it.

To refuse all proofs of those two blocks refused a sound one in the script `recover-lossy`, whose payment is the last before a backup. But the old terms decide only one block at a height, and the plan has their ACCEPTs for its last. So under version 4 the recovery's first block holds those votes, and every broker checks them against the hashes of the last two blocks, which the state now keeps. The recovery's entry then names that height, and proofs up to it stand. Votes for another block, or from a recovery's terms, confirm nothing. They are optional, since a leader that has restarted has no plan, and to leave them out only refuses more. Evidence and running clients still doubt both blocks. The tests are `TestARecoveryConfirmsOnlyAKeptBlockThatTheOldTermsDecided`, `TestAProofJustBelowARecoveryStandsUpToTheBlockThatTheOldTermsDecided` and that script.

The cost is 70 bytes in a checkpoint, and that some sound proofs must be made again, which works only while retention keeps the event: those of the last two kept blocks that the recovery does not confirm, and those from before the vote for version 4 whose producer stayed open through a recovery under version 3. `Client.Verify` refuses the latter until the vote.

The tests are `TestARecoveryAdmitsThatItMayHaveReplacedABlockBelowItsFirst`, `TestEvidenceStandsOnlyIfNoRecoveryCanLieBetweenItsRoots`, `TestVerifyAccusesNoBrokerWithRootsFromBothSidesOfARecovery`, `TestAProofOfAReplacedBlockIsRefusedWhateverItsDate` and `TestAProofFromBeforeTheVoteStandsOnlyIfItIsWellBelowARecoveryOrHasALaterID`.

All this holds only for a recovery that is listed. [One that a second recovery undid](undone-lock.md) is not, so a root now falls whatever its height, and brokers wait before they attest a block.

## A recovery under version 2

Those rules list no recovery, so a tester had a lost payment's proof verified even after the vote for version 4. Honest roots from both sides proved a lie too.

All that such a recovery leaves is a jump in the term. A first fix took the term for its date, but the second release does not date its terms. So the date of the vote that ended version 2 stands in. Under version 4 the cluster tells that date, an exported file has it as `unlisted_recovery`, and brokers name it in their answers. A proof that does not name it is refused if its block is older, since nothing shows what was kept. It is no entry of the list, where every running client would take it for a new loss. The first recovery under version 4 records it. One under version 3 wipes out the jump, so there is then taken to have been one. The test is `TestNothingFromBeforeARecoveryUnderTheSecondRulesIsTakenAsProven`.

The cost is that sound proofs of those blocks must be made again, which works only while retention keeps the event. False roots and histories prove no lie until a recovery under version 4. Before the vote, brokers decline such evidence, but no cluster file or client knows of the recovery.

A tester, a model that did not write the code, found two faults in that fix on real processes.

- Brokers named the date in a topic's outline too, which a reader asks for when ordering stalls. The reader then waited for good for brokers whose lists ended at that term, or took the next recovery for a loss. An outline is in no proof, so it now names only a listed recovery. The test is `TestAnOutlineNamesOnlyAListedRecovery`.
- `recover export` ignored `unlisted_recovery`, and printed lost events as sound. It cannot tell which were lost, so it now warns and exits with 1 if the folders end under version 2, or left it by a vote of another date than the file's. The cost is that a sound backup of that age gets the warning too. The tests are `TestTheClusterFileWarnsOfARecoveryUnderTheSecondRules` and `TestTheClusterFileWarnsOfAHistoryThatLeftTheSecondRulesByAVoteOfItsOwn`.

## What earlier rules leave no record of

Two kinds of lost block are still told only by their dates: those that a recovery under version 2 gave up, and those after a recovery under version 3 which a second one undid from newer disks. Neither recovery is in any state, so no height or id bounds them. If the clocks were also wrong by more than the time between the histories, such a proof equals a sound one, and the only cure is to refuse every proof from before the vote for version 4. That would end sound proofs for good once retention has removed their events. `TestAProofThatARecoveryUnderTheSecondRulesGaveUpFallsThoughItsClocksWereAhead` and `TestAProofOfAnUndoneRecoveryUnderTheThirdRulesFallsThoughItsClocksWereBehind` are marked as known bugs.

At first roots named no recovery that came under version 2 or 3, even after the vote. A lost history may have had a vote of its own, so a root that contradicted them could be an honest one of that history, and proved no lie. From the block after the vote, roots and heads now name a recovery under version 3 too, as answers do. `TestAFalseRootProvesALieAfterARecoveryUnderTheThirdRules` failed without that, and the cost is nine bytes in each root.

A recovery under version 2 is in no list that sources or running clients have, and the Kafka gateway would take its stand-in for one that it has yet to hear of. So false roots still prove no lie after one, until there is another. The liar is not believed. `TestAFalseRootProvesALieAfterARecoveryUnderTheSecondRules` is marked as a known bug.

**Found by** the models that reviewed the third release, and by the model that was fixing old disks and recovery.

## Closed by eras

Signatures name their era, so honest roots of two histories no longer contradict each other, and true evidence outlasts a recovery. In a first era that an earlier release recovered, a proof stands only if it names the last such recovery, whatever its date, and the upgrade opens an era in which roots prove lies again. The three marked tests pass unmarked, and `TestEvidenceOutlastsRecoveriesUnlessItsEraHadSeveralHistories` and `TestAProofStandsOnlyIfItsBlocksWereKept` replace the others above. See [the signed chain](../../decisions/signed-chain.md).
