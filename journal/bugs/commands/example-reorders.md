# The example's `work-separate` applied a payer's payments out of order

**How it showed.** With a backlog, one worker and one database, some payers' later payments were in the books before their earlier ones. Each was still applied once.

**Cause.** A round of finalising took the lanes by their oldest staged date, and for each applied every lane's commits from that lane's first. If the oldest lane was committed late, that pass applied another lane's second commit before a later pass went back for its first.

**Fix.** A round first finds the earliest commit of anything staged, and then applies the ledger from there in one pass. A search that fails ends the round, unless the commit is gone for good.

**Cost.** A round reads its part of the ledger once more.

**Test.** `TestALanesPaymentsAreFinalisedInOrder`.

**Found by** a tester, a model that did not write the code, on real processes.
