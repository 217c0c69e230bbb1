# Clients and backups did not say which history of the first era they had seen

**How it showed.** The last release recovered a cluster. Clients that started afterwards all stopped with `ErrHistoryLost` at the next recovery, though it lost nothing, and `tallylog backup` refused a folder of the history that was kept. The reverse was worse. If the era went on from backups older than that first recovery, a client took its blocks for kept at any height below the cut.

**Cause.** `Era.Judge` compares the history that an opening names with the one that a position names. Only proofs named theirs, so all else counted as being from before any such recovery.

**Fix.** A client names the last recovery that the brokers listed while it was in the first era, or else an unlisted one that an ordered read told of, which the first fix missed. If it has made no such read, and its cluster was founded under rules 1 or 2, it cannot name its history, and so compares hashes. `TestAClientThatMadeNoOrderedReadDoubtsAHistoryThatItCannotName` shows that. A backup names the history of its last block's term. An export of one folder names that folder's, and so warns of it.

**Tests.** `TestAnEraKeepsOnlyWhatAClientSawInTheHistoryThatItGoesOnFrom`, `TestAnEraKeepsWhatAClientSawAfterAnUnlistedRecoveryOnlyIfItGoesOnFromThat`, `TestAFolderOfAnotherHistoryThanTheFilesEraIsDoubted`, and the script `previous-recovered`.

**Found by** a model that did not write the code, on real processes.
