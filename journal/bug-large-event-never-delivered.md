# Consumers on a narrow link gave up on honest sources

**How it showed.** An event of 1 MB never reached a worker over 10 Mbit, since each source was dropped after 2 s for keeping its loan. After an outage, workers on narrow links added spares until the copies filled the link, and never caught up.

**Cause.** A consumer timed its sources by whole frames and fixed times. It could not tell a full link of its own from late sources.

**Fix.** A connection now says when bytes last came of a frame that had been arriving for 100 ms. If that is so of f+1 sources at once, one of them is honest, and the consumer takes its link for full (`client/fetch/narrow.go`). Then up to 15 s of each wait is excused, for the sources whose bytes are coming. It adds at most one round of spares in that time, and drops its newest extra source first. For 30 s afterwards it keeps no standing spare, and allows sources 200 ms of skew. A loan's term runs from the last loan that its source repaid, and doubles each time that f+1 sources have been dropped for keeping one. A link to a member's stores no longer takes a slow frame for silence.

**Tests.** `TestLargeEventsPassASlowLinkInTheEnd`, `TestWorkersOnNarrowLinksCatchUpAfterAnOutage`, `TestABacklogPassesAFullLinkAboutOnce` and `TestSourcesThatDripTheirFramesBuyNoPatience`.

**Cost.** While an honest source's frames are slow too, f liars that drip theirs can delay an event or a voucher by up to 15 s before a spare is added. For 30 s after a full link, a source that withholds costs about 300 ms, and not 25. Speed was not measured.

**Attempts that failed.** My first version ended the excuse a second after the f+1 sources were last strained, and dropped extra sources by their rank. Sources end a backlog far apart, so the last one brought spares, which then replaced it and had to send everything again. Workers on 8 Mbit lost 13 lanes. The excuse now outlasts a spell by half its length, up to 5 s.
