# Forgetting a topic changed answers about other things

**How it showed.** A group of two topics was deleted, and then one of its topics. Once a new topic had [taken that one's place](../../decisions/forgotten-topics.md), a proof of a kept event of the other showed no commit, with exit 0, and the group's ledger was "not found". A second reader's `prove --renew` added no word to an archived event of a forgotten private topic, so its contents stayed claimed for good.

**Cause.** Rights and names were looked up in the present configuration, in which nobody may read a forgotten id.

**Fix.** `LastTerms.RecalledIn` gives a forgotten id its last name and readers, from the history of votes. Brokers judge records and an event's readers so, and clients their proofs, ledgers and keys. A proof no longer passes over a denial of a group of several topics, so beside brokers of the last release it fails, and does not lose a commit. Passing over a forgotten topic would have been simpler, but a commit tells of all its group's topics, so that would show it to members who never read them.

**The same mistake elsewhere,** by reading every look-up of a topic:

| Place | Finding |
|---|---|
| A topic's reading key | It comes from the name, so a reader with only its member's key could not add its word. Mended, also for `recover export --given-up` |
| Records of the first rules, which are only for those who read every topic | A forgotten topic no longer counted, which opened them to more members. Mended |
| A result's inputs in `verify`, which is offline | It said `3`, which may be another topic's name. It now says `#3` |
| Keys for limited certificates | [They blocked revocations](../keys/forgotten-topics-block-revocation.md) |
| An archive's list of topics | [It was cut](../archives/long-list-of-topics.md) |
| A pause of retention | [It did not stop a forgetting](../recovery/pause-passed-over.md) |
| Whole bundles for a voter's reader | A forgotten topic no longer bars them. Left, since that member's broker has them, and private events are encrypted |
| Opening archived events | It takes the name from the archive, and was right |

**Tests.** `TestForgettingATopicChangesNoAnswer` has three members ask everything before and after a forgetting, and compares. `TestEveryQuestionIsAskedAcrossAForgetting` fails for a method of `Client` that it lacks.

**Cost.** A broker that has forgotten a topic goes through the history of votes once for each configuration under which it is asked for records.

**Found by** two independent testers (models), on real processes.
