# A group that had reached its end was late for ever

**How it showed.** A group that was made with `--until` had committed all its events. `group list` gave a lag of 0 and an age of 79 s, as did the metric, and the console stayed amber.

**Cause.** A new group dates its backlog by its topic's checkpoints, which go on past the group's end. No commit passes those dates, and a lane's age was that of the first date left.

**Fix.** The client gives no age to a lane with nothing to commit, and the figures give none to a finished lane. The client marks a lane as finished by the group's end in the configuration, which it reads again if the answer named a later one. `group list`, `group describe` and the console show the state.

**Not chosen.** New rules could drop those dates, and put the mark in the description. That would have mended no cluster before its vote, and no group that was made before it.

**Tests.** `TestAGroupThatHasReachedItsEndIsFinishedAndHasNoAge`, `TestAFinishedLaneHasNoAgeInTheFigures` and the script `end-of-day`.

**Cost.** The first description after a vote can take one more request. A program that is built with an earlier client still gets the false age.
