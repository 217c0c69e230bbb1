# Consumers on a narrow link gave up on honest sources

**How it showed.** An event of 1 MB never reached a worker over 10 Mbit, since each source was dropped after 2 s for keeping its loan. After an outage, workers on narrow links added spares until the copies filled the link, and never caught up.

**Cause.** A consumer timed its sources by whole frames and fixed times. It could not tell a full link of its own from late sources.

**Fix.** A connection now says when bytes last came of a frame that had been arriving for 100 ms. If that is so of f+1 sources at once, one of them is honest, and the consumer takes its link for full (`client/fetch/narrow.go`). Then up to 15 s of each wait is excused, for the sources whose bytes are coming. It adds at most one round of spares in that time, and drops its newest extra source first. For 30 s afterwards it keeps no standing spare, and allows sources 200 ms of skew. A loan's term runs from the last loan that its source repaid, and doubles each time that f+1 sources have been dropped for keeping one. A link to a member's stores no longer takes a slow frame for silence.

**Tests.** `TestLargeEventsPassASlowLinkInTheEnd`, `TestWorkersOnNarrowLinksCatchUpAfterAnOutage`, `TestABacklogPassesAFullLinkAboutOnce` and `TestSourcesThatDripTheirFramesBuyNoPatience`.

**Cost.** While an honest source's frames are slow too, f liars that drip theirs can delay an event or a voucher by up to 15 s before a spare is added. For 30 s after a full link, a source that withholds costs about 300 ms, and not 25. Speed was not measured.

**Attempts that failed.** My first version ended the excuse a second after the f+1 sources were last strained, and dropped extra sources by their rank. Sources end a backlog far apart, so the last one brought spares, which then replaced it and had to send everything again. Workers on 8 Mbit lost 13 lanes. The excuse now outlasts a spell by half its length, up to 5 s.

## Liars that drip beside an honest source that takes a moment

**How it showed.** A second try at breaking the fix gave the consumer a link with no limit, and a 900 KiB event each second. Two sources dripped at 500 KiB/s, and the honest ones had 6 MiB/s. The consumer kept both liars, and was 27 s behind after a minute.

**Cause.** One slow frame counted as a second of strain, so an honest source that was busy for 150 ms of each second was the third witness for good. When a spare did come, it was dropped again for being the newest.

**Fix.** The time that slow frames take now bridges only as long a pause after them (`host/transport/conn.go`), so a witness must be busy half the time. The excuse outlasts only the spell that the f+1 sources had together. On a full link, the source that has sent the least goes first.

**Test.** `TestSourcesThatDripGainLittleFromAnHonestOneThatTakesAMoment`, in which no event now waits a second.

**What is left.** Since workers race their sources, `TestSourcesThatDripGainLittleFromAnHonestOneThatIsMostlyBusy` passes, and so do liars that drip at 700 KiB/s, a little under the 900 that are appended. If honest links carry only 1,100 KiB/s, liars that drip at 800 still leave the consumer behind after a minute. `TestSourcesThatDripJustUnderTheLoadGainLittleWhereHonestLinksAreNearlyFull` is marked for that. Judging sources by their rates of bytes was weighed and not built, since on a link that really is full, a liar that sends hardest would have the honest ones replaced.

## On real sockets

`TestALargeEventPassesANarrowProxy` sends and handles an event of 1 MB through a proxy on loopback. I ran other cases through it, on a crowded machine. The proxy takes whatever is sent at once, so a producer cannot see its bytes leave, and a source that is dropped has sent its whole window already.

| Link and events | Copies that the producer sent | Copies that the worker was sent, of 3 needed |
|---|---|---|
| 10 Mbit, one of 1 MB | 1.0 | 3.1 |
| 2 Mbit, one of 1 MB | 3.1 | 3.2 |
| 10 Mbit down, 32 of 200 KiB | 1.0 | 3.0 |
| 4 Mbit, 1,000 of 2 KiB | 1.0 | 5.7 to 6.1 |

In the last case, spares were added at the start. With strain counted as before, it took 5.7 to 8.0 copies.

**Found by** the models that reviewed the third release.
