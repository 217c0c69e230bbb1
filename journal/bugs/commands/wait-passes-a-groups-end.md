# Commands claimed that a group had committed events past its end

**How it showed.** For a group with an end, `group wait` said that it had committed every event from before the present. `consume --group --until` with a later time exited with 0.

**Cause.** Both went by the lanes' ends as the group sees them, which stop at its own.

**Fix.** `group wait` then says "up to its end", and its JSON has no time. `consume` handles what the group has, and then exits with 2 if events from before its time lie past that.

**Test.** `end-of-day.txtar` fails without the fix.

**Cost.** `group wait` makes one more request. No attempt failed.

**Found by** an independent tester of reads (a model), on real processes.
