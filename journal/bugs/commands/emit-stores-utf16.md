# `--emit` stored UTF-16 as broken events

**How it showed.** A command that printed UTF-16 had its output cut at the wrong bytes and appended, though `produce` refuses such input.

**Cause.** `--emit` split lines with code of its own.

**Fix.** It now uses the reader that `produce` does, at no cost. So it also refuses lines that end in CR alone, and a second byte-order mark.

**Test.** The script `emit` fails without the fix.

**Found by** an independent tester of reads (a model).
