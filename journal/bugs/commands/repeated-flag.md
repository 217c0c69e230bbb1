# A repeated flag kept only its last value

**How it showed.** `group create --topic a --topic b` made a group of `b` alone, and `consume --emit a --emit b` wrote only to `b`. Both exited with 0.

**Cause.** The flag library lets each value replace the last.

**Fix.** Every flag that is not a list notes its values, and one check refuses a repeat before any command runs. A switch may be repeated if it says the same. A flag that later becomes a list needs no change here.

| Option | Why not |
|---|---|
| Refuse the second value as it is parsed | The library parses a line twice when it completes a word, so completion would stop after any flag |
| Pass a repeat with an equal value | A script would then work until the day on which its two variables differ |

**Tests.** `TestNoFlagDropsAValueThatItIsGiven` tries every flag of every command, and the script `usage` has the two commands above.

**Cost.** An alias or script that overrides a flag by repeating it now exits with 2. The lab's command is unchanged.

**A regression.** The Helm chart put a server's `flags` after its own, so a values file could override `--advertise` or `--metrics`. That pod would now have exited at each start. The chart leaves out any flag of its own that `flags` names, and a gateway in the chart's test has one.
