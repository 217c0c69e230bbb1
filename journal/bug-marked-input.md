# `produce` appended UTF-16 as garbage

**How it showed.** A UTF-16 file that began with "Ł", Cyrillic or a blank line was appended as it was. When two marked files were joined, the second mark became part of a key.

**Cause.** UTF-16 was known only by a mark and then an ASCII letter, and only the first line was looked at.

**Fix.** A line that starts with a UTF-16 mark, or with a UTF-8 mark after the first, is refused with the cause. So is a first line that has a NUL beside most letters.

**Tests.** `TestMarkedInputIsReadRightOrRefused`. Three cases of `TestLinesAsPeopleSaveThem` demanded the old behaviour. They now demand the refusal, beside new cases for such bytes elsewhere in a line.

**Cost.** A binary line that starts with such bytes needs `--format json`.

**What lost.** Dropping a later mark would change a value in silence, so it was not built.

**A second try** found that UTF-16 with no mark was still appended if its first line was blank or had one character, and so was UTF-32 with a big-endian mark. A short first line is now judged
together with the bytes that have arrived after it, and that mark is refused. `TestLinesAsPeopleSaveThem` has the cases.

**What is left.** UTF-16 that has no mark and starts with few ASCII letters, as Russian or Chinese text does, still passes for bytes, though the manual says that UTF-16 is refused. Its lines are cut at each byte that equals a newline, even inside a character. `TestUTF16WithNoMarkIsRefusedInAnyAlphabet` is marked as a known bug.

**Found by** the models that reviewed the third release.
