# Recoveries that stalled

Seven of 39,367 simulator seeds at 1e2985c made no progress after the loss of all disks but f+1, and so did seed 111346 at 0edfdbf. There were two causes. No seed asked for more than the manual promises.

## A block that was decided while a plan was on its way

Seeds 230156, 291714, 320309 and 370010. Votes completed a block after the accounts were given. The brokers that took the plan ignored that decision for as long as they ran, and those that had it never voted at its height again.
In 370010 one broker stayed behind while the rest went on. In the others neither side was a quorum, and further plans changed nothing.

| Option | Result |
|---|---|
| Take an old decision of the block that the plan keeps | Built first, and dropped. It does nothing when the plan has no lock, and it failed the test that brokers stay at the plan's height when others show the old history |
| Take it once f+1 peers are past it | Not built. The liars and one honest broker that was not heard are f+1 |
| Take it once 2f peers are past it | Chosen. The rest are no quorum without this broker, which refuses if it has locked another block in the new terms |
| Take it once a later plan is past it | Chosen too, since with f brokers dead there may be no 2f peers |

The second plan needed two more changes. In 320309 it took the late decision for one that was given up, though the same block was locked in the new terms. And a late block can clear the last mark, after which `recover plan` said that there was nothing to recover from.
A broker that takes a block on a later plan's word relies on its peers' seams to tell it from a given-up one, as a restarted broker does.

## Too few brokers that could execute

Seeds 200658, 221791, 221795 and 111346. One survivor was far behind in execution, so fewer than f+1 had a recent checkpoint. The others could fetch the blocks and so voted, but the bundles that they needed next were on no disk that would give them.
Only a plan lets a broker take a checkpoint from one holder. In 200658 and 221795 a power loss made all forget the plan. In 221791 the holder went on executing, and removed every useful checkpoint that the plan named within two seconds. Blocks kept coming, so no new plan was possible.

To store the plan would have cured only the first two. To store 2f+1 signatures with the stable checkpoint would bring back the danger of one from a given-up history. But a broker that orders has the decided blocks, whose reports prove checkpoints, and reads them again at each start.
So it takes the last one that f+1 reports in a block name, and every broker keeps that one and the chapters after it while it has room. This is allowed only for execution that is held up before a recovery: otherwise brokers could jump over chapters that too few have copied.

## Measuring it

A scratch build that put a disaster in most seeds found neither cause in 2,000 seeds. It had to be made harsher: a survivor kept down before the loss, a power loss just after the plan, and votes held back until a second plan is made.
That build failed 15 of 1,000 seeds before the changes. With all but the change to `recover plan` it failed seed 817, which is how I found that one.
