# `--emit` stored UTF-16 as broken events

**How it showed.** A command that printed UTF-16 had its output cut at the wrong bytes and appended, though `produce` refuses such input.

**Cause.** `--emit` split lines with code of its own.

**Fix.** It now makes the same check of the output's start that `produce` does. Bytes that look like UTF-16 and are not text need the JSON format.

**What did not work.** It first made all the checks of `produce`. Another tester showed that one event which began with a byte-order mark then stopped a stage that passed events through.

**Test.** The script `emit` fails without the fix.

**Found by** an independent tester of reads (a model).
