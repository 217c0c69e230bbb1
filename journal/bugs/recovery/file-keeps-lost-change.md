# A given-up change stayed in the cluster file, and hid the real ones

**How it showed.** A member's move went into the cluster file as version 5, and a recovery gave it up. Every later export kept it, and left out a real replacement of keys at version 3. Clients and brokers with that file refused the new key, so one more fault stopped the cluster. If a real change came above version 5, the export failed for good. If the lost change came after a lost vote on the rules, `status` showed the lost rules, and `cluster upgrade` did nothing.

**Cause.** A given-up change still proves itself, and everything asked only for changes of higher versions. An ordered read put a running process right, but only from the third rules on, and only if it had a quorum without the hidden keys.

**Fix.** A file's changes are compared with those that brokers have. One is given up in any of these cases:

- The recoveries that f+1 brokers name did not keep it, which takes the fourth rules.
- f+1 brokers show another change in its place.
- After an ordered read, the version in force is lower, or 2f+1 brokers lack it.

An export and the `.newest` copy start from the changes that stand. That copy outranks a file of a higher version if it has another change and is from after a later recovery. A process that has had no ordered read makes the same comparison, and moves to what f+1 brokers show. A voter also compares the file with its own history, and needs nobody for that. An ordered read below the file's version counts under any rules, and `status` gives the rules that brokers say they follow.

**What was not done.** Exporting from the first configuration after every recovery is simpler. But whoever had collected enough replaced keys could then forge a history, and move a client that has the newest file onto it. So the comparison is answered under the keys that the client already trusts, and nothing that one broker shows in it is followed.

**Cost.** An export from a file that has changes asks each broker for them once more, and waits up to 2 s for a silent one if fewer than f+1 have them all. A client that can reach fewer than f+1 brokers under its file's keys and addresses needs a new file.

**Tests.** `TestAnExportDropsAGivenUpChangeAndHasTheRealOnes`, `TestAGivenUpChangeInAFileHidesNoNewKey`, `TestAGivenUpChangeInAFileIsLeftThoughNoRecoveryIsNamed`, `TestABrokerLeavesAGivenUpChangeByItsOwnHistory` and `TestTheRulesAreThoseThatBrokersFollow`.

**The operators' commands.** `status`, `doctor` and `safe-to-stop` made no ordered read, and so called a broker down whose move was given up. If the file has changes and a quorum votes, a client's first poll now makes one. The test is `TestStatusGoesByNoMoveThatARecoveryGaveUp`.

`recover` had [faults of its own](plan-reinstates-refused-changes.md) with such a file.

**Found by** a tester, a model that did not write the code, on real processes.

## Closed by eras

A recovery no longer gives up a change of keys that its signers know of, and an era's certificate names the keys in force. So clients no longer compare their files with the brokers' lists. See [the signed chain](../../decisions/signed-chain.md).
