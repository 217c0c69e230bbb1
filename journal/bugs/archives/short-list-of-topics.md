# A copy of an archive left out a topic

**How it showed.** The script `archive-copied-topics` failed once in a fresh clone. `archive copy` had left out a whole topic, and had exited with 0.

**Cause.** Each topic's keeper stores its head, reads `_topics`, and writes that back with its own name added. Two that did so at once overwrote each other. A comment said that the name would come back with the next head, but `--until-end` stores no next one. Heads also name the other topics, but only those whose heads were stored earlier. A cluster file names only the topics that there were when it was exported. So nothing led to the topic.

To prove that, the sixth release archived two topics into an empty folder 150 times, on three cores. The list was short 26 times, and each time a copy left out that topic and succeeded. With the fix it was short in none of 150 runs, and in none of 60 with seven topics.

**Fix.** The list is replaced only if it is still the one that was read, as a head is, and the loser tries again.

That alone would leave three ways to a short list: a kill between a head and the list, a service without conditional puts, and what earlier releases wrote. So `copy` and `verify` also list the bucket's top folders, and take in each that has a head. An archiver does so when it starts, and puts the name back with the next head. A folder whose head names another topic is passed over, since an operator may have set it aside.

| Not chosen | Why |
|---|---|
| A mutex | It does nothing for parts, or for a copy beside an archiver |
| No list at all | The manual lets a reader's key only get objects, and earlier releases read the list |
| The list before the head | A kill between them would make a sound archive fail `verify` |

**Cost.** One listing for each copy, check and start. With a key that may not list, `verify` still goes by the list, until an archiver of this release has mended it. `copy` at first did so too, and could thus still leave out a topic and succeed. It now copies what the list names, and then fails. `TestAKeyThatMayNotListGoesByTheListButMakesNoCopyThatPassesForWhole` replaces `TestAKeyThatMayNotListGoesByTheList`, which demanded that success.

**Tests.** `TestTopicsThatAreListedAtOnceAllStay`, also in SeaweedFS, and the script `archive-short-list` fail without the fix.

**`verify` did the same.** A model that read this file noted that `verify` could thus pass an archive with a damaged topic that it never saw. It now checks what the list names and then fails, as `copy` does, so an auditor's key must be able to list. `TestAKeyThatMayNotListGoesByTheListButPassesNothingForWhole` replaces the test above, which demanded that `verify` pass.
