# A poll of the ledger may miss entries after a recovery

This is a lead that has been neither reproduced nor refuted, so it has no test. An independent tester of the core (a model) read it in the code, and a second model's reading agrees.

A search of the ledger checks for a recovery only within one call, and `FromHeight` names no era. A program that polls from its last height, across a recovery that gave up blocks, may then silently pass the entries at heights that were used again. No fix has been tried.
