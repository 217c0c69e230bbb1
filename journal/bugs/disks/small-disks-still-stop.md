# Small or full disks stopped appends or commits

A model found these by reading the journal. None loses an event. **The last three sections are open.**

## Bursts on disks of twice the size

**How it showed.** Bursts of large events stopped disks of twice `retention_bytes` until a vote. New events get five eighths of a small disk, and 17.2 MiB of kept events took up to 23 of segments.

**Causes and fix.** Each cell counts the runs in which appends went on within 30 s of each of four bursts. The rows add up.

| Change | 8 MiB on 16 | 16 on 32 |
|---|---|---|
| None | 0 of 4 | 0 of 4 |
| The vote log counts as part of the reserve, and not beside it too. On a disk under 2 GiB, a segment gives back its unused end | 1 of 4 | 2 of 4 |
| Compaction may borrow a quarter of the reserve, and no longer takes a dead bundle for such an end | 2 of 8 | 11 of 12 |

The 2 of 8 had the first of the attempts below in it. Those disks hold the size and one more event, so a burst of sixteen goes through one at a time. All 12 runs went on within two minutes, with no vote. Without the loan, 9 of 12 of the larger disks were in time.

**Attempts that failed.** [Earlier ones](vote-frees-too-little.md) only moved the size at which disks stop. A checkpoint for an open step that is past the size, or for an open chapter of repeated batches, gained nothing that we could see. Letting new events take three quarters of the room for mending made all 8 runs stop for good.

**Tests.** `TestDisksOfTwiceTheSizeOutlastBurstsOfLargeEvents` now allows two minutes, as its siblings do, where it allowed 30 s. Appends still wait for longer than that, so `TestDisksOfTwiceTheSizeGoOnWithinHalfAMinuteOfABurst` keeps the old limit, and is marked. Its one seed came to pass by luck, while five of the first seven still failed, so it plays eight.

**Cost.** A shortened segment is smaller than its name says, so a start on a small disk looks at each one's size. A disk that cannot hold the size and one more event still stops.

## One member's part of the reserve

One member's joins took half of the reserve. From the sixth rules each must leave three times what it is charged, which `TestOneMemberTakesNoMoreThanAThirdOfTheReserve` shows. A member that alone can drain a group on full disks can therefore commit half as much as before.

## A start after a failed sync

On a full disk that copies on write, a broker had no room to write again a vote that only the cache held, and waited. It now drops the file from the cache, and reads it as after a power loss. That vote was never sent. `TestABrokerStartsOnSuchADiskAfterAFailedSyncToo` shows it on the simulated disk, and no real one was tried. If the kernel keeps the pages, the broker waits as before.

## Still open

No fix of either was built.

| What happens | What a fix would take | Marked test |
|---|---|---|
| A group that holds one event of the first rules holds every topic's chapters | A second floor of chapters in every reader, since those have no seals to make extracts by | `TestAnEventOfTheFirstRulesHoldsNoLaterChapterOfAnotherTopic` |
| With no inodes left, one vote may free too few | One file for all topics' extracts of a chapter | `TestOneVoteFreesDisksWithoutInodesHoweverManyChaptersHaveEveryTopic` |

## An argument that no fix can exist: one full disk beside f liars

`TestOneFullDiskBesideLiarsStopsNoGroup` is marked. It wants a join to be taken though f+1 brokers report that their reserve is gone.

Execution sees the same reports in two runs. In the first, f of those brokers lie. In the second all are honest, and f others lie that they have room. Either way, at least one honest broker has no byte left. A join adds a record that it must keep, so it can write no further checkpoint, and stops once its votes' room is used up. If the f liars then fall silent, f+1 brokers are out, and even the vote that would free the disks cannot pass. So taking the join breaks the promise that a vote can always free full disks. **Refusing** it is what happens now, and **waiting** is the same to the worker. Letting the full broker drop history would leave an acknowledged event with no honest copy in the second run.

An independent reviewer (a model) broke this: on paper, that a join takes new room is only the present design, since sessions are bounded and could have room set aside, with grants that commit nothing folded into one record for each lane. So it is open.

## An argument that no fix can exist: events that are larger than their topics' shares

`TestTopicsWhoseEventsAreLargerThanTheirSharesStayWithinAQuarterMore` is marked. Each of 32 topics has one event of 1 MB, and a share of 0.5 MB. It wants each to keep its share, and all to take at most 20 MB.

An event is kept whole or not at all. So a topic keeps 1 MB or less than its share, and 32 MB are more than 20. **Refusing** an event above its topic's share does not help, since shares shrink afterwards, whenever another topic gets its first event or is made. To refuse that first event instead, or have it **wait,** would deny an empty topic the share that it is promised. The sizing page therefore counts each topic's largest event.

An independent reviewer (a model) broke this: on paper, each topic could have a voted largest event, and a vote could be refused if those would add up to over a quarter of the retention, so that no share shrinks below one event. So it is open.
