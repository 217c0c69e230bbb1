# `produce` appended UTF-16 as garbage

**How it showed.** A UTF-16 file that began with "Ł", Cyrillic or a blank line was appended as it was. When two marked files were joined, the second mark became part of a key.

**Cause.** UTF-16 was known only by a mark and then an ASCII letter, and only the first line was looked at.

**Fix.** A line that starts with a UTF-16 mark, or with a UTF-8 mark after the first, is refused with the cause. So is a first line that has a NUL beside most letters.

**Tests.** `TestMarkedInputIsReadRightOrRefused`. Three cases of `TestLinesAsPeopleSaveThem` demanded the old behaviour. They now demand the refusal, beside new cases for such bytes elsewhere in a line.

**Cost.** A binary line that starts with such bytes needs `--format json`.

**What lost.** Dropping a later mark would change a value in silence, so it was not built.

**A second try** found that UTF-16 with no mark was still appended if its first line was blank or had one character, and so was UTF-32 with a big-endian mark. A short first line is now judged
together with the bytes that have arrived after it, and that mark is refused. `TestLinesAsPeopleSaveThem` has the cases.

**A third fix.** UTF-16 with no mark still passed if it began with few ASCII letters, as Russian or Chinese text does. The first line and the next 64 KiB are now searched for a two-byte newline. Input that has one is refused, unless it is padded with NULs or also reads as UTF-8 text. `TestUTF16WithNoMarkIsRefusedInAnyAlphabet` shows the fix, and `TestTextWithNULsIsNotTakenForUTF16` its limit.

**What is open.** A tester showed on real processes that a file of one line with no ending still passes, and so does UTF-16 that is also valid UTF-8, as plain hiragana is. Those bytes are sound text of another kind too, so no reader can tell. It is a [stated limit](../../../docs/guarantees.md#what-no-design-can-promise), whose bound `TestUTF16ThatReadsAsOtherTextIsStoredByteForByte` tests. `TestUTF16ThatReadsAsOtherTextIsRefused` is marked as expected to fail.

**Why no fix can close it.** `produce` sees only bytes, and promises to store a line's bytes as they are. "付款" in UTF-16LE is the four bytes that spell "ØN>k" in Latin-1, and "あい" is the ASCII text "B0D0". To refuse the one is to refuse the other, which is a sound line. The bytes are stored unchanged in either case.

**Attempts that failed.** To refuse a NUL beside any byte that is not text caught the single lines. But another tester showed that it refused Latin-1 and FIX files which the last release took, so it was undone. To ask that a quarter of the bytes be such missed Hindi and Chinese.

**Found by** the models that reviewed the third release.
