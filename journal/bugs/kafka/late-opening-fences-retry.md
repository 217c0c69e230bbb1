# An opening that had timed out fenced its own retry

**How it showed.** A request to open a named producer was held back until its caller had given up and opened the name again. It was then executed, and the running producer got `ErrFenced`, though nobody had taken over. Nothing was lost or doubled.

**Cause.** A request lives for at least 10 s, however soon its caller gives up, and a leader chooses the order. Execution could not tell which opening began first.

**Fix.** Every opening starts with an ordered read. Under version 4 of the rules that read gives its height, the opening names it, and an opening fences no session whose own began at a later height. It is refused instead. A caller that is still waiting then reads and opens again, so two live processes fence each other as before.

Ordering by the requests' expiry was rejected on paper. Their lifetimes differ, and their clock stands still in an outage.

**Test.** `TestAnOpeningThatComesLateFencesALaterOneOnlyIfItIsStillAwaited`.

**Cost.** It needs the vote. Of two openings that race, one may take two more rounds. A late opening whose retry has already closed still leaves a session that counts for 10 minutes.

**Found by** a model that read the code, and reproduced by the one that fixed it, on the simulated host.
