# A command was told the wrong offset after an unreadable event

**How it showed.** With `consume --exec`, a batch that began with an unreadable event gave the command that event's offset as its first line's. One in the middle shifted all later lines, so a command that counts lines to apply each once could repeat or skip a payment.

**Cause.** Without `--json` such an event has no line, but the command got the whole batch and its first offset.

**Fix.** The command runs once for each unbroken run of lines, and not at all where there are none. The batch is committed only if every run succeeds.

**Test.** `TestACommandIsToldTheOffsetOfItsLinesBesideUnreadableEvents`.

**Cost.** A writer of unreadable events can cause a run for every line. `--json` gives every event a line, and keeps one run a batch.

**Found by** a tester, a model that did not write the code.
