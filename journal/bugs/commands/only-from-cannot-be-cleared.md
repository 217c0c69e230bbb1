# No command could clear a topic's `only_from`

**How it showed.** `topic update T --only-from ''`, which the help gives for that, exited with 2.

**Cause.** Every empty string flag is refused, so that an unset shell variable cannot pass for a flag that was left out.

**Fix.** This flag is marked as one that may be empty. No other string flag's help gives that value a meaning. It costs nothing, and the proposal's table still shows the change to those who approve it.

**Test.** The script `emit` fails without the fix.

**Found by** an independent tester of reads (a model).
