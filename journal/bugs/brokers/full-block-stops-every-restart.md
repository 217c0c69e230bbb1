# After an admission, one valid block stopped every broker at every restart

**How it showed.** A fifth voter was admitted. A hostile leader then had a valid block decided, with four reports of each of the five. Each honest broker that restarted before the next checkpoint exited at every start, with "block has too many reports". An honest block with enough requests would have done the same.

**Cause.** A restart opens 64 blocks at a time under the configuration from before them. The parser bounded their reports and requests by that configuration's members, even in blocks that named a later one.

**Fix.** The parser has only the bounds of the largest cluster. The exact ones apply when a block is opened under its own version, which happens before it is checked or applied. The same holds for blocks that a recovery carries, and for those that arrive early.

**Cost.** A liar can make a small cluster decode a block of some thousands of requests before it is refused. None of their signatures is checked.

**Test.** `TestAFullBlockOfMoreVotersOpensUnderAnEarlierVersion` fails without the fix.

**Found by** an independent tester of the core (a model), on real processes.
