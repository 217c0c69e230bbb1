# A vote of loss moved a cut back

An independent tester of lost data (a model) found it.

**How it showed.** A cut was at offset 8. After the extract with offsets 4 to 7 was voted lost, the same time gave 4. `consume --until` then said nothing of the loss, and `group wait` succeeded early.

**The cause.** The dates of those events went with them. A look-up by time answered with the first of them, which is safe for a start, since the reader is then told of them all. A cut used the same look-up as an end. Archives date no lost event at all, so the same mistake was in cuts that brokers take from an archive, and in `Archive.Cut`.

**The fix.** A cut asks for an exact answer, and is refused if lost events that nothing dates could be on either side. Starts are as they were.

**What was not chosen.** Counting the lost events as before the cut would move other cuts forward instead.

**Tests.** `TestATimeAmongTheEventsOfALostExtractGivesNoCut`, and the end of `lost-events.txtar`, fail without the fix. In the tester's case all three commands are now refused, which it allows.

**A bug that the fix caused.** I took it that brokers of the last release would ignore the query's new field. They refuse it, so a member that upgraded first got no cut at all. An independent tester of the fix (a model) found that. On such a refusal the client now asks the old question, but only if the topic has no vote of loss. The end of `prove-beside-previous.txtar` fails without that.

**Cost.** Such times have no cut. A topic with a vote of loss has none at any time until f+1 brokers have this release.
