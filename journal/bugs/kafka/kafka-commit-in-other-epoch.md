# The ledger credits a Kafka commit to an epoch in which the program handled nothing

Records [no longer carry an epoch](../../decisions/kafka-callers.md), and the manual's recipes use none, so no payment is lost by this. The ledger's epoch can still be a later one than the program's, for which the test below is marked.

**How it showed.** After a restart of the gateway or a rebalance, kafka-go and kafka-python committed records that their programs had handled only in the earlier epoch. The ledger credited the new one. A database that stages by epoch and finalises only rows of the credited epoch then lost about 160 of 1,200 payments. A shared database that fences [lost payments too](kafka-fenced-records-skipped.md), if its fence had refused the first copies.

**Cause.** A Kafka commit names no epoch. The client's read-ahead fetches the records again in the new epoch, and the program's old commit then passes for one of those.

**An attempt that failed.** [Ending the epoch at a commit beyond what it has served](kafka-kept-answer.md) helps only if the commit comes before the read-ahead. With that, kafka-python still had 200 and 250 records credited so, in two runs of five.

**What narrowed it.** [A short first answer in each epoch](kafka-fenced-records-skipped.md) shows that kafka-python has gone on from a kept answer, before any commit is taken. It does not help with kafka-go, whose read-ahead goes on from each answer whatever the program does.

**Why no gateway can fix it.** A program that has handled the second copies sends the same requests as one that has handled only the first. To refuse both would keep an idle lane's last records from being committed after any restart or rebalance. kafka-go's commits repeat nothing that the gateway could mark a record with.

**What a program can do.** Every such record was handled by the credited member, in that epoch or an earlier one. [The manual](../../../docs/kafka.md#groups) says to finalise by that. No example does so.

The manual's first recipe doubled payments. kafka-go's read-ahead reaches the program after the commit, so records were staged again, and a finaliser that keeps no place in the ledger applied 100 and 116 of 1,200 twice. The recipe now finalises each offset once. A tester's finaliser that visits each ledger entry once was exact in every run on SQLite.

**Test.** `TestCommitIsNotCreditedToAnEpochInWhichTheProgramHandledNothing` is marked.

**Found by** a tester, a model that did not write the code, on real processes.

## An argument that no fix can exist

kafka-go fetches a record in epoch 1, loses the lane, regains it in epoch 2, and reads the record ahead again. Its program then commits. In one history it has handled the first copy, and in the other the second. The commit has only a topic, a partition and an offset, and the library sends it under its present generation, so the bytes are equal. Refusing or waiting in both keeps every record that was fetched in two epochs from ever being committed. Naming epoch 1 in the ledger is false of the second history.

An independent reviewer (a model) broke this: on paper, the ledger could credit a Kafka commit to the range of epochs in which the member may have been sent those records, which is true in both histories, though the marked test would have to ask for that. So it is open.
