# A group that fell behind on many lanes never caught up

It is fixed [on one machine](#at-full-load-on-19-cores), and [some things are left](#what-is-left).

**How it showed.** `worst-day.toml` with 4,096 lanes and 45,000 events/s on 19 cores kept up until a fault. Its backlog then grew to 2 million events, and healthy workers lost 2,843 lanes. At full size it [collapsed three times](../../decisions/full-size.md).

**Found by** the models that ran the fifth release at full size, and on one machine by a model that reviewed it.

## What was counted

I patched counters into the feed, the fetcher and the group's review, and summed them over all processes every 4 s. The useful ones were the lanes that wait for a read, reads and trips and their time, events sent, received and verified, sources in use, a frame's time from `Sent` to being read, the age of the oldest request for vouchers, and each member's late lanes.

With 4,096 lanes, 20 workers and 4,000 events/s on three cores, these were the 20 s after an outage of 5 s, before any fix:

| | Before the outage | After it |
|---|---|---|
| Copies sent for each event verified | 4 | 3 to 20 |
| Lanes that waited for a read | Under 400 | 1,200 to 5,800 |
| Reads a second at each home | | 70 to 140 |
| A worker's oldest request for vouchers, on average | Under 1.1 s | 12 to 17 s |

## The causes, and their fixes

A fresh event is pushed, with all the lanes of its block. A late one is fetched lane by lane, in a trip of about eight steps between processes, and on busy cores each step waits. It is of use only once f+1 sources have come round to its lane.

| Cause | Fix | Test |
|---|---|---|
| A trip had eight lanes at most, and often one, since it counted the room that a read asked for. So a round of a home's lanes took longer than a stall age | A member's waiting lanes share 4 MiB in each round. Up to 64 such small reads share a trip, and 256 a call to the voter. One that meets a large event fails, and is made again as an ordinary read, so memory keeps its bound | `TestARoundOfManyQuietLanesTakesFewTrips` |
| A member's first eight consumers took its room for reads again whenever they gave it back. The others got nothing until those had caught up | They take turns | `TestAMembersConsumersTakeTurnsAtItsRoomForReads` |
| A source stated its allowance as the consumer's share, which could be hundreds of times what reads brought. So workers took sources for late and added spares, which made every round longer. No spare could go, since each lane then rested on another f+1 | While reads queue, a source states what they bring. A worker allows each source a round at the median of those shares, and drops first the one that has sent least | `TestAConsumerIsToldOfNoGreaterShareThanReadsCanBring`. The worker's half has no test of its own |
| The credit of many lanes is seconds of a slow worker's reading. All that stood in its connections, with vouchers behind it, in frames as thin as ever | A worker whose frames queue lets each source have only a few on their way. The rest come later in fuller ones | `TestVouchersWaitBehindLittleOfWhatAWorkerIsTooSlowToRead` |
| Lanes that were released together needed the same f+1 sources, and missed their deadline | They go apart, by the sources that have sent them | `TestAWorkerLeavesInGoodOrderWhileEachSourceIsLateWithAnotherLane` |
| Where keys are uneven, every worker that falls behind has a lane that seems flooded, and no lane of such a worker showed shared trouble. Four honest members of five were held back within 15 s, and their lanes went to hostile workers | Under the sixth rules, a member also counts as behind if most of its lanes are | `TestLatenessThatMostMembersShareIsExcusedThoughKeysAreUneven` |

A store also opened a segment for nearly every old event, which was about two fifths of its time in such reads. It now sorts a read by segment. That was not measured by itself.

## Figures

The `BacklogOnEveryLane` case of `TestOverloadPasses` has 4,096 lanes, 50 ms for each step, and three departures after a loss of power. Its first form had 25 ms.

| | Seconds until all is normal | Lanes lost | The same with 25 ms |
|---|---|---|---|
| With the feed as it was | 37.2 | 477 | 13.9 and 73 |
| The first two fixes | | | 6.8 and 0 |
| All | 6.2 | 0 | 3.8 and 0 |

Without the fixes that case loses lanes and misses its goal, but does catch up in the end. `BacklogThatOutgrowsSlowRounds` shows the collapse itself, with steps of 70 ms and twice the rate. On the fifth release's code it keeps up until the outage. Its backlog then grows 2.6 times in 29 s, when 682 lanes have been lost and a worker stops. Now all is normal after 7.5 s, and no lane is lost.

These are single runs of `worst-day.toml` on part of a machine whose other cores were busy, so runs of one build differ widely. They had 21 producers, 20 or 25 workers, three or four of each kind of hostile one, and four joins and departures a minute. None lost an event, and every one failed "rogues were not contained within 15s".

| Cores, lanes, events/s | Build | Lanes lost by healthy workers | Seconds to the usual p99, after the freeze and the kill | Largest backlog seen |
|---|---|---|---|---|
| 6, 4,096, 10,000, with a quarter of the retention | The first two fixes | 4,838 | Never | 1,026,000 |
| 6, 2,048, 8,000 | Before | 132 | 2, 15 | 79,000 |
| | All but the bound on frames | 621 | 2, 4 | 96,000 |
| | With that, in its first form | 0 | 7, 8 | 84,000 |
| 8, 4,096, 12,000 | Before | 908 | 9, 14 | 118,000 |
| | All, with the first way to part releases | 0 | 4, 7 | 62,000 |
| | All | 0 | 5, 11 | 96,000 |

The first row is the worst run that this page mentions. It fell behind before any fault, and was not repeated with all the fixes. At the other two loads the old build lost lanes but did not collapse, so they do not show that the collapse is gone. No honest member was held back in the fourth row or the sixth.

## At full load on 19 cores

These runs are of `worst-day.toml` with 4,096 lanes and nothing else changed but the rate. The rush doubles that for 10 s. Most had their data in memory, since the machine's disk was shared and a collapse fills it, so their syncs cost nothing.

| Build | Data | Events/s | Result | Lanes lost by healthy workers | Seconds to the usual p99, after the freeze and the kill |
|---|---|---|---|---|---|
| The fifth release | Disk | 45,000 | Never recovered from the rush, and was 3.4 million behind when it was stopped at 115 s. Other work had some of the cores | | Never |
| | Memory | 45,000 | Caught up | 69 | 7, 7 |
| | Memory | 72,000 and 78,000 | Carried the first 75 s, and was stopped there | | |
| | Memory | 85,000 | A million behind after the rush. Appends stopped at 55 s, probably for want of room in 45 GiB | | |
| With the first six fixes | Disk | 45,000 | Caught up | 0 | 11, 12 |
| With all | Memory | 72,000 | Caught up | 0 | 7, 17 |
| | Memory | 85,000, three times | Caught up each time | 0, 0, 0 | 3, 13; 8, 11; 9, 11 |

So the fifth release carries something between 78,000 and 85,000, and the three runs were made at the higher figure. In every one of the table's runs with the fixes, each event was delivered, the checker judged the whole run, and no honest member was held back.

All of those runs still fail the lab's "rogues were not contained within 15s". That check counts any lane that is a second late outside an outage, and the rush fills the cores, so it makes thousands late that no rogue has had. Those that rogues did have were under 5% only after 15 to 19 s, since their heirs take seconds to catch up. The check was left as it is.

Two runs on nine cores, at 12,000 and 16,000 events/s, shared those with compilers and tests. Most lanes were late before any fault. They delivered every event, but lost 1,131 and 4,796 lanes, and honest members were held back. In the first, the checker also found one event delivered twice in a handoff, [probably by a fault of its own](../testing/loss-before-first-call.md).

### Lateness beside a slight flood

The sixth fix counted a member as behind only if most of its lanes were. On full simulated cores, all members had a tenth to a half of theirs late, and that was not taken as shared, since each worker had a lane that seemed flooded. Under the sixth rules, a flood now explains a worker's other late lanes only if it is half of all that the worker gets. `TestLatenessInAThirdOfMostMembersLanesIsExcusedThoughKeysAreUneven` lost 166 lanes before. The cost is that a smaller flood, which still makes many lanes of f+1 members late, excuses hostile owners too.

I also tried not counting a member as keeping up while most of its lanes are late. No test that I could write failed without that, so it was dropped.

### Stranded beside liars that are caught

In the second run on nine cores, 33 sessions ended by silence. Reading for a cause, I found that a worker which has caught both liars has only n-f sources left. With one of those away, any holdup made it say that it was stranded, though its four sources were all honest, and brokers end such a session. Liars that are caught now count towards the n-f. `TestAConsumerThatHasCaughtTheLiarsIsNotStrandedByOneSourceLess` failed before. I did not prove that this ended those sessions.

## Wrong guesses, and what failed

- I expected moves to waste many fetched events. In the worst run only 54,000 of 1.6 million were delivered again.
- I expected more lanes in a trip to be enough. On three real cores that alone changed little: 534 lanes were lost against 880, and vouchers still waited 17 s. On six, a late group's frames then stood in its connections for 4 s, and appends of the same process waited with them.
- My first rule for shared trouble ignored floods at a lane's owner altogether. `TestFloodingAFewLanesOfOtherMembersIsNoCover` rightly failed.
- My first bound on frames left their size alone. A narrow link then delivered 554 events where its test asks for 700, since half a megabyte is of no use until all has come.
- My first way to part releases stopped at any lane that no f+1 sources had sent yet. Its test, which I wrote later, failed.
- Three cores cannot play this scenario at any useful rate. Its 29 processes fill them at 4,000 events/s with no fault.

## Cost

A worker whose frames queue sends each source a small message for every few frames, until 30 s after that has ended. While most brokers' reads queue, a liar can hold a backlog's lane up for two rounds, where it could for 2 s. A lane with large events can cost one trip more. A flood that makes most lanes of f+1 members late now excuses hostile owners too, within the manual's bound for shared lateness. Only that rule needs the vote. Earlier releases ignore the new fields, and a store asks such a voter for eight lanes at a time.

## What is left

- The run at full size has not been repeated.
- On cores that are full before any fault, a backlog can last for minutes, and [healthy workers can lose lanes](events-that-never-arrive.md#when-its-sources-are-short-of-processors).
- Hostile owners keep lanes for as long as lateness is shared, and honest workers then inherit lanes that are 30 s old. So the lab's "rogues were not contained within 15s" fails on full cores. `TestRoguesAreContainedInTimeOnFullCores` is marked. There the rogues have lost nearly all their lanes after 15 s, and the heirs have caught up after 19. With four times the cores, both take 6 s. No fix was tried.
- In the worst run, quick sources were 480 MB ahead of slow ones, in events that could not yet be verified. A smaller lead would leave the processors to the sources that are waited for. That was not tried.
- The voter opens a chapter's file once or twice for each lane's rows in it, which took about 8 µs for each copy of an event. Under 200 summaries of 4,096 lanes are cached, so a longer backlog may meet a cliff there.
- In one run, 366 lanes went with sessions that ended by silence just after the loss of power. I did not trace that.
