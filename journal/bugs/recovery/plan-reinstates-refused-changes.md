# A second recovery went by changes that brokers would refuse

**How it showed.** A tester found three ways to a cluster that stayed stopped. None lost anything.

- An admin's file had a move that the first recovery gave up, and another member had since replaced its keys. `recover plan` said that running brokers were down, and `recover sign` signed a statement of its own, above block 0.
- The file had a given-up change of CA, and the second plan reinstated it.
- The backups were of a history that parted from the file's before two moves, and had another topic. The plan reinstated the moves.

In the last two, brokers took the plan, refused it later, and said why only in their logs.

**Cause.** The tools took the file as it was. They checked lost changes against the last kept change of members, whereas brokers check them against their recoveries and their whole configuration.

**Fix.** Under version 4 of the rules, an account tells of both. Nothing that brokers decide or vote has changed.

- `plan`, `sign` and `apply` drop a change from the file if f+1 accounts show that it was given up. If fewer do and the command fails, it says so, and how to cut the file.
- A plan reinstates nothing that a broker at its last block would refuse. It goes on without the changes if a quorum can, and names the brokers that must go back to their former addresses. Otherwise it is refused, with the broker's reason.
- `sign` refuses a plan with an account that the admin's file cannot open, where it used to leave that out and sign something else.

**Tests.** `TestAPlanIsReadPastAGivenUpChangeInTheFile`, `TestNoPlanReinstatesAChangeThatARecoveryGaveUp`, `TestNoPlanReinstatesChangesThatTheKeptConfigurationRefuses` and `TestAnAccountTellsWhatLostChangesWouldBeCheckedAgainst`.

**Cost.** Nothing proves the configuration in an account, so a hostile broker can keep a plan from reinstating changes until it is left out. With changes in the file, `plan` asks each broker once more. Before version 4, a given-up change shows only if another has taken its place.

**Found by** a tester, a model that did not write the code, on real processes.
