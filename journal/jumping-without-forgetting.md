# A jump must not forget what cannot be had again

## The problem

A broker may jump to a checkpoint that f+1 peers offer. One of those is honest, which proves the checkpoint, and says nothing of how many copies its
chapters have. In a test with four brokers, two jumped on the word of the other two. One bit then flipped in the honest one's chapters, the fourth fell
silent, and an acknowledged event could not be read, though three honest disks held its bytes.

Two more tests failed on the bundles that a jump passes over. After a restart, their segments were freed while a mended chapter pointed into them. And under
load they were never freed: the broker held 65 MiB where its peer held 36, since they went only at a moment with no gap at all.

## Options for the chapters

1. **Want 2f+1 offers.** That strands a broker which the others need for their quorum ([checkpoint-transfer.md](checkpoint-transfer.md)).
2. **Keep the skipped blocks, and execute them again if no peer has the chapter.** It needs the older checkpoint, a second machine and pulls of old bundles, all on a
   path that would almost never run. The vote log could not be trimmed meanwhile, so its reserve would have no known size. Not built.
3. **Copy every skipped chapter before jumping.** An empty broker would fetch the index of all history before it could vote. Not built.
4. **Copy only those that may have too few copies.** Each offer names a settled height, and the broker goes by the (f+1)-th highest. It prefers a checkpoint at or
   below that, and then copies nothing. Chosen.

My first version took *stable* for settled. But a full broker writes a checkpoint without its chapter, and so helps to make it stable. With f liars, f full brokers
and f that lag, there was again one honest copy. A test showed it, and a report now says whether its broker lacks chapters.

## Skipped bundles

Each jump now lists the loose bundles that it passed, and they go once no gap is left at or below its height. A start keeps every segment with a loose bundle up to the
height of the highest chapter. That can hold a segment for longer than it need be, and is one line. Recording each adoption on disk would have been exact, and a new format.

## What reading found next

| Fault | Seen as |
|---|---|
| A jump waited behind a checkpoint for whose chapter there was no room, and only a jump could raise the floor | 41 MiB held of 50 MB, with 2 MiB of retention; now 11 |
| A broker that only jumps seldom sees a peer report the same checkpoint, so nothing was stable for it | 45 MiB against 24, in an earlier form of that test |
| A checkpoint was asked only of the quickest f+1 holders | Two liars and one damaged copy failed the attempt |
| A restart forgot known damage, and resumed the scrub past it | The broker said that it lacked nothing |

For the third I first tried the holders that had answered meanwhile. Liars can fail sooner than a distant peer answers, so it now asks every peer.

## Teaching the simulator

It never found these, because its sound brokers hardly ever jumped while holding bundles, and a refill mends most losses before the end of a run. So the new checks run
during the storm. Seeds caught, of those aimed at jumps:

| Bug put back | First try | In the end | What it took |
|---|---|---|---|
| No copy before a jump | 1 of 40 | 5 of 50 | Chapters that cannot be fetched for a while |
| A restart frees adopted bundles | 0 of 40 | 4 of 50 | A kill just as a refill ends, and asking the broker every 40 ms, since it can refill between two looks at 500 ms |
| Any gap holds skipped bundles | 0 of 40 | 8 of 50 | Retention longer than the time between jumps, and 24 s of trouble |
| Old damage to votes forces a rejoin | 9 of 40 | | |

Such a seed cost about 1 s on a busy machine, so one in ten is of this kind.
