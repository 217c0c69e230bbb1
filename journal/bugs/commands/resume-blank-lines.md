# `produce --resume` took other input for the first run's

**How it showed.** A run appended the lines `a`, an empty one and `b`. A second run on an empty line, `a`, `b` and `c` went on after line 3. So did one whose blank line had other white space.

**Cause.** The cursor's sum left out blank lines, since JSON input skips them. In text they are events.

**Fix.** The sum covers every line that is an event. A cursor of an earlier release is still accepted, by a second sum without blank lines. No other input can match a new cursor by that sum, since the count of lines must match too.

**Test.** The script `resume-blank-lines`.

**Cost.** An earlier release refuses to resume a run of this one whose text had a blank line. An earlier release's cursor is checked no better than it was.

**Found by** a model that read the code, and reproduced by the one that fixed it.
