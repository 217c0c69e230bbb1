# `verify` named the wrong topic after a recovery

**How it showed.** A recovery gave up the topic `refunds` and a later change of members, and `salaries` then took the same id. With a cluster file that held the lost change, `verify` said that an event of `salaries` was in `refunds`.

**Cause.** The proof of a change holds the whole configuration of its time. `verify` preferred that configuration's name for an id to the name that f+1 brokers had signed. A disclosure was judged by the same topic's name and readers.

**Fix.** The signed name comes first. A topic of another name in the file says nothing about readers, as if the file were older than the topic. Groups were already named by the signed records, and `recover export` names topics by the blocks that it executes.

**A topic that was made again** under the same name and id had the file's readers. From version 6 of the rules, [the proof names them](proof-of-refused-contents.md#a-reader-in-league-with-the-writer).

**Tests.** `TestAProofNamesItsOwnTopicThoughTheFileHasAGivenUpOne` and `TestOnlyACertificateThatMayReadTheTopicSpeaksForAReader`. The fix costs nothing.

**Found by** a tester, a model that did not write the code, on real processes.
