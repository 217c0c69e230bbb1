# `produce` appended UTF-16 as garbage

**How it showed.** A UTF-16 file that began with "Ł", Cyrillic or a blank line was appended as it was. When two marked files were joined, the second mark became part of a key.

**Cause.** UTF-16 was known only by a mark and then an ASCII letter, and only the first line was looked at.

**Fix.** A line that starts with a UTF-16 mark, or with a UTF-8 mark after the first, is refused with the cause. So is a first line that has a NUL beside most letters.

**Tests.** `TestMarkedInputIsReadRightOrRefused`. Three cases of `TestLinesAsPeopleSaveThem` demanded the old behaviour. They now demand the refusal, beside new cases for such bytes elsewhere in a line.

**Cost.** A binary line that starts with such bytes needs `--format json`.

**What lost.** Dropping a later mark would change a value in silence, so it was not built.

**A second try** found that UTF-16 with no mark was still appended if its first line was blank or had one character, and so was UTF-32 with a big-endian mark. A short first line is now judged
together with the bytes that have arrived after it, and that mark is refused. `TestLinesAsPeopleSaveThem` has the cases.

**A third fix.** UTF-16 with no mark still passed if it began with few ASCII letters, as Russian or Chinese text does. A search for its two-byte newline missed a file of one line, and long lines, as a tester showed on real processes. Input is now refused if its first line and the next 64 KiB have a NUL, unless they also read as UTF-8 text with NULs in it, which a program may really write. So binary lines with NULs need `--format json`. `TestUTF16WithNoMarkIsRefusedInAnyAlphabet` shows the fix, and `TestUTF8WithNULsAtTheEndsOfItsLinesIsNotTakenForUTF16` its limit.

**What bytes cannot tell.** UTF-16 that has no ASCII character or newline at all looks like text in an old code page, and some, such as plain hiragana, is also valid UTF-8. Those are appended as the bytes that they are, and `TestUTF16ThatReadsAsOtherTextIsRefused` is marked as a known bug.

**Found by** the models that reviewed the third release.
