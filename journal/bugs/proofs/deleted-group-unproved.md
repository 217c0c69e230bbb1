# A deleted group's commits could not be proved

**How it showed.** A worker committed a payment, and its group was deleted and made again. The old group's ledger still credited that worker, but the event's proof showed no commit, or only that of the new group.

**Cause.** `Prove` searched only the groups that exist now.

**Fix.** It also searches each group of the topic that was deleted after the event was appended, as `Ledger` can. `verify` shows a group's id, unless that is 0. The form of a proof is unchanged.

**Test.** `TestAProofShowsWhatDeletedGroupsDidWithItsEvent`. `TestTheLedgerOfAGroupThatWasMadeAgainCreditsEachOffsetOnce` required a proof with the new group's commit alone, and now requires one commit of each group.

**Cost.** A proof may have several commits under one name, which `GroupID` tells apart. Once the configuration has changed, `Prove` also fetches its history. A group that was deleted under the first rules left no record, and is still not shown.

**A second try** found that the fix made `prove` fail for such a topic beside brokers of earlier releases, which refuse that search. It also failed for a member that may not read a group's records from the first rules. The proof now leaves such a group out. `prove-beside-previous.txtar` fails without that, and the second case has no test.

**Found by** a tester, a model that did not write the code, on real processes.
