# Stores in the simulator

Splitting a broker into a voter and stores put a network, and separate fates, between parts that had shared one process and one disk.
The handling of those faults had been worked out by reading, so the simulator had to try it.

## Choices

**A store is a machine like any other, and has its member's character.** The faults that took a broker now take a *server*, which is a voter or a store. So no
fault was written twice, and a sound member's stores never lose their disks. The exception is wiping them in turn while fewer than f members are faulty, each
once the last says that it is whole. That is the only way in which more than f members can lose what they once reported.

**The operator believes the product.** A drained store is thrown away at the first status that allows it, and a copy of the remaining disks is read at that instant.
Waiting a little longer would have been more like a person, and would have hidden five of the bugs below.

**Check the cause, again.** To make stale reports order a bundle that nobody holds takes three wipes and a lying leader in the right order. So one bundle is
stranded at one member after the calm, and the checks ask only whether its store kept it and whether a rejoin followed its loss. The four bugs planted there
fell within 54 seeds. Filing is watched in the same way, by the names of files, and its planted bug fell at seed 6.

**A third of the seeds keep no stores**, since most small clusters will run so. With zero to three drawn for every member, only one cluster of four in 256 would have had none.

**Garbling spares the channels inside a member.** One bad frame in eight there would only take the liar's stores out of action, and its lies to others with them.
Three lies of their own took its place: false manifests to its own voter, manifests in place of bundles to others, and posing as another member's store.

## What it found

| Bug | Effect |
|---|---|
| A store verified bundles until 8 MiB were unanswered, and only the voter kept a budget of signatures | A member with a budget of 200 a second cost a store 34,000 checks in 4 s, ten times the bound |
| A bundle that was ordered and not yet in a chapter counted as safe at an unlisted store | The voter said that it lacked nothing, and the store was thrown away with its member's only copy |
| The same, while that store's slow disk was still writing it | The same. It came in 1 of 700 seeds after the first was mended |
| Stores answered for a later chapter first. Intake then forgot the earlier one's bundles, while it still counted as only awaited | The same, by a third way |
| A bundle at an unlisted store was reported and not yet ordered, so it counted for nothing | The same, if the next block ordered it. It now counts for 2 s, and then the report is taken back, so that no relay can hold up a drain |
| A voter that listed no stores replayed its blocks before its old stores had connected, and kept no account of their bundles | The same |
| One of two copies within a member rotted. The chapter stayed whole, so nothing was mended, and reads took the first answer | A member that had an event could fail to serve it for good |
| A damaged copy of the label had to be rewritten at the start | A store with a full disk could not start, though the other copy was sound. Nor could a broker |
| A lease began to end by the calendar too, and a calendar that stepped forward and back revived it with no renewal | A lane that was refused meanwhile was never taken up again. It came in 3 of the first 2,127 seeds after that change |

None lost an acknowledged event, since other members had copies. But each of the five in draining made an honest member one of the f without saying so.

## Where the simulator was wrong

Two planted bugs passed 400 seeds at first. A voter that took any broker for its store was saved by its call back to the store's address, so no
check at the end of a run saw it. A home that checked no event was never called a liar. Both are now checked on the wire.

The first seeds with stores were clean so soon that I doubted them. In 1,600, only 80 had drained a store and 129 had cut one off. Seeds that strike stores three times as often
then found most of the bugs above, three within 900 seeds.

The simulated operator had replaced a broker's key and kept its certificate, which no real broker accepts. Nothing had minded until stores knew their voter by that key.

Some failures were the simulator's own. It shrank an idle store's disk below one page. A gap grows without a new checkpoint when a store is full, or answers late for a chapter, or when execution is late. An unreported copy backs no
acknowledgement, so a drained store may take one with it. After a recovery, liars and one honest broker can lead the rest to any term below the plan's. And two emptied brokers
whose cluster file had neither survivor's address could never find them: the manual now says to hand out the newest file.

Two of 39,127 seeds ended with history that could not be read, which looked like lost data. In both, a store died by freezing while an earlier freeze still ran, and the end of that one woke it.
Its voter rightly counted its disk, and the check left it out as dead. Both pass if that disk is read too. Counting it would have kept a death that is none, so a dead store now stays frozen.

One of the next 23,476 seeds stopped with two of four brokers waiting to rejoin. One was wiped, and the other was meant to have lost only a needless vote. But two strikes had picked the same vote,
and the second found its signature in a certificate, in the frame of the log's newest 14 decisions. Marking that log was right. A strike now hits only the place where the vote was when it was picked.

One stall is a real limit. A voter with stores takes no guests, so when a member's own voter is dead and nobody runs a standalone relay, its producers cannot write.
Seeds with a faulty member therefore have one.

## What 50,000 more seeds found

| Fault | Cure |
|---|---|
| A voter that had been frozen was 130 blocks behind. It took back its reports of a draining store's bundles, and said that it lacked nothing, though the others had long since ordered them | The store counts until the rejoin is ordered, and what is ordered meanwhile is read from it and copied |
| A write failed at a full store just before a checkpoint, and the count of missing blocks was a tick old. A lost bundle also stopped counting as soon as its new write began | The count is made again before each checkpoint, and a bundle stays in it until it is synced |
| While a member's last store drained, a new chapter passed for whole before its bundles were filed. They were on the voter's disk, so nothing was lost | With no store listed, such a chapter is a gap |
| An empty folder on a full disk stopped its process | The label waits for room, unless it replaces an older format's |

Three more kinds of failure were the checks' own. They did not know that a store can be set aside, that a thief can mislead a recovery as a liar can, or that a voter shows a store
for a second after it has lost power. I could not make a seed need the allowance for gaps that late execution shows, in about 1,200 with jumps and stores, so it now holds only for blocks that were decided near trouble at a store.
