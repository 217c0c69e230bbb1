# `--json` could drive a terminal

**How it showed.** U+009B, U+009D and direction overrides in an event reached the terminal as they were.

**Cause.** JSON demands escapes only below U+0020.

**Fix.** All JSON that the command prints or logs has the other controls and the direction marks escaped too. A parser gets the same text.

**Test.** `TestJSONOutputHasNoControlCharacters`.

**Cost.** One more pass over the output, which was not measured. No attempt failed.

**A second try** looked for JSON that the command prints by another way, and found none.

**Found by** the models that reviewed the third release.
