# A candidate or leaver counted as a witness of an extract

**How it showed.** An extract that its seal cannot prove is taken on the word of f+1 brokers. During a change of voters, f liars and a hostile candidate or leaver were enough, so a broker could have stored a false one.

**Cause.** Repair asks those two for history as well, and this one count went by whoever had answered.

**Fix.** It counts only held seats.

**Test.** `TestACandidateIsNoWitnessOfAnUnsealedExtract`.

**Cost.** None.

**Found by** a model that did not write the code, by reading.
