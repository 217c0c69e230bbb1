# `produce` appended UTF-16 as garbage

**How it showed.** A UTF-16 file that began with "Ł", Cyrillic or a blank line was appended as it was. When two marked files were joined, the second mark became part of a key.

**Cause.** UTF-16 was known only by a mark and then an ASCII letter, and only the first line was looked at.

**Fix.** A line that starts with a UTF-16 mark, or with a UTF-8 mark after the first, is refused with the cause. So is a first line that has a NUL beside most letters.

**Tests.** `TestMarkedInputIsReadRightOrRefused`. Three cases of `TestLinesAsPeopleSaveThem` demanded the old behaviour. They now demand the refusal, beside new cases for such bytes elsewhere in a line.

**Cost.** A binary line that starts with such bytes needs `--format json`.

**What lost.** Dropping a later mark would change a value in silence, so it was not built.

**A second try** found that UTF-16 with no mark was still appended if its first line was blank or had one character, and so was UTF-32 with a big-endian mark. A short first line is now judged
together with the bytes that have arrived after it, and that mark is refused. `TestLinesAsPeopleSaveThem` has the cases.

**A third fix.** UTF-16 with no mark still passed if it began with few ASCII letters, as Russian or Chinese text does. The first line and the next 4 KiB are now searched for a two-byte newline. Input that has one is refused, unless it also reads as UTF-8 text with NULs in it, which a program may really write. Only a few short lines of UTF-16 can read that way, and their bytes cannot tell which was meant. `TestUTF16WithNoMarkIsRefusedInAnyAlphabet` shows the fix, and `TestUTF8WithNULsAtTheEndsOfItsLinesIsNotTakenForUTF16` its limit.

**Found by** the models that reviewed the third release.
