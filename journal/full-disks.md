# Full disks

A cluster whose disks have filled must get going again by itself. That takes room for mending, room for votes, and that nothing small holds anything large.

## A full cluster must be able to drain

### The problem

A group started 2.3 million events behind, on machines whose disks hold 16 s of the load, and every disk filled. Appends then stopped, as they should.
But the group never finished: the lab found the last second of acknowledged events undelivered 20 s later, and so nothing was ever freed.

Nothing was lost. Each of those events was on five disks, but not on the same five. Every broker had refused a few late bundles that others had
stored, and had no room to fetch them. I had tested one full broker, and four full brokers with no group, and never this.

`TestAGroupThatFilledEveryDiskDrainsThem` makes it happen in simulated time, by cutting each relay off from two brokers. It failed on six seeds of six.
I expected one cause, and there were five, each hidden by the one before:

| Cause | Change |
|---|---|
| A source that met a gap waited there for good, even once others had supplied the event | With every broker asked, the consumer has it go on from past the gap |
| A commit needed three brokers that each had *all* its lanes' ranges. One such commit blocked every later one | It is cut at the first gap, and to one lane if need be |
| History goes only at a checkpoint, and a cluster that takes no bytes makes one a minute | One falls a second after groups let go of history that is past the size |
| Mending stopped *before* new bundles did, and backed off for 8 s, so waiting appends took all that was freed | New bundles stop first, and mending starts as soon as there is room |
| One kept bundle holds a whole segment, and segments had grown to a sixth of the disk | They stop at a 32nd |

### Options

1. **Only the consumer's steps.** They need no room, and work with two liars among the five holders. But they made about one event a second a lane, as
   each step is a commit. Kept as the last resort, and because the first step frees nearly everything.
2. **Vouchers by range, gathered from whoever has each part.** One commit would do, but with bundles missing in turn it would carry hundreds. Not built.
3. **A full broker borrows missing bundles into memory.** No change to clients, but a second cache, which lanes out of step would thrash. Not built.
4. **Room kept for mending.** Half the reserve again, so 512 MiB of a large disk. Chosen, with 1.

My first try at 4 counted a prepared, empty segment as used, and so refused bundles with a third of a small disk still free. An older test caught it.

### What is left

The newest block is never dropped for size, and after a stall it can hold all that producers resent, up to 32 MiB for each relay. A disk that is not
much larger than that stays full until `retention_age` passes. [Another section](#votes-need-room-that-nothing-else-can-take) has the later cure.

## Votes need room that nothing else can take

### The problem

Votes, chapters and checkpoints shared one reserve. Votes are freed only at a stable checkpoint, and a checkpoint needs more blocks and room for its chapter. So whichever
took the last byte stopped the cluster for good. Padding was one way to get there, but valid input does it too: requests of 512 KiB in every block, or a worker that rejects each
small event with the longest reason.

### Options for the reserve

1. **Size it from `checkpoint_bytes`.** The default of 256 MiB would need over half a GiB for votes alone. I turned it around: a checkpoint falls after 24 MiB of blocks
   whatever the setting, and 128 MiB is for votes. Without that limit, a test with large checkpoints stopped after 112 MiB of blocks.
2. **Refuse a chapter that would leave too little for votes.** When another program has filled the disk, that refuses the very checkpoint that would free votes. Not built.
3. **A ballast file for each, which only its own kind of write shrinks.** It holds against other programs too. Chosen. They reach full size only as the disk fills, so that
   a test cluster does not take a GiB.

### A full log could not be freed

With room that runs out on purpose, the cluster still stood still once checkpoints could be written again. Each step that frees votes waited for another vote:

| Step | Waited for | Now |
|---|---|---|
| Writing the checkpoint | A sync of every record, even a later block that did not fit | Only the decisions up to its height |
| Reporting it | The next executed block | Nothing |
| Releasing old files | An append that says they may be missing | Each decision's frame has said so already |

The last came free with another change. Damage to any frame used to make a broker rejoin. Each frame already named the sequence from which none may be missing, so the log
now moves that to its latest decision, and the format is the same. The catch is a broker that fetches lost blocks again: its decisions are then below its latest votes, and must not move it.

A test also showed a leak. A block larger than the file that was ready passed over it, and it stayed until a restart: 20 MB for two blocks of 700 KB.

### Ledger records

No reserve is large enough for these, since a group that is stuck holds the floor while another commits every kept event by itself. Dropping the records would lose the ledger.
Refusing such commits at a broker's door would not bind a hostile broker, and refusing to vote for them would set full and empty brokers against each other's leaders.

So reports say how full their disk is, and execution goes by the (f+1)-th fullest in the block. Once that is into the reserve, every commit is paid from its member's allowance of
1 MiB in ten minutes. Without that, execution in the test stopped at height 244 for good. The limit slows an offender and does not stop it: two members would take about three days
to fill a reserve of 1 GiB, with every disk reported low all that time.

### One block that fills the disk

History went only if `retention_bytes` followed it, and a full disk takes nothing more. I considered dropping a step whenever the total is far past the limit, but that
removes events just acknowledged from disks with room to spare. With the same reports, it happens only when f+1 brokers say that their disks are full.
[Another section](#small-things-must-not-hold-a-whole-disk) narrows it further.

## Small things must not hold a whole disk

### The problem

Extracts and the reserve were built side by side. I read both for what happens when they meet, and wrote a failing test for each suspicion.

| Fault | Seen as |
|---|---|
| An unordered bundle held its whole segment. A relay can leave one for 256 times 30 s | 24 empty bundles filled a disk of 32 MiB that kept 1.5 MB of history |
| Extracts could borrow only the first quarter of the reserve | Once another program had that, six small events held every expired chapter |
| A low disk gave up skipped bundles without waiting for their extracts | The floor passed events that no peer had supplied |
| A pass of the scrub ended at the latest checkpoint, and extracts came last | Under a load faster than the scrub, no pass ever ended |
| A long download kept its peer, whose timeout grew with its delay | A checkpoint of 10 MiB was not there after 15 s, beside three quick holders |
| Full disks cut any topic that was over its limit | On the word of two liars and one full disk, a topic about 5% over lost all its events |
| Joins were free in the reserve | One member added 12 MB of moves a minute |

### Choices

**Unordered bundles** are written again when the rest of their segment has expired. Charging the relay for the segment would have hit honest relays whose
streams stall. A separate log for them cannot work, since every bundle is unordered when it arrives. Only segments that are at least half free are emptied, so
the copy never costs more than it frees.

That made an older test fail: its folder took 17 MB where 12 MiB are allowed. The first small segment was now freed and used again, filled quickly, and
doubled the size of all later ones. The next size now follows the size of the file that filled.

**Borrowing** is now up to half of whatever the reserve has left, until a segment comes back. A limit on each extract would let many small ones take everything.
A limit by the share of the chapter would refuse a chapter that holds nothing but one quiet event.

**A low disk** passes an absent chapter only once a peer has supplied the extract and there was no room for it. The price is that events which every broker has lost
hold the floor until they expire. That needs more than f lost disks, and an operator can end it.

**The cut below a limit** needs the topic to be an eighth past it, and nothing else to have gone at that checkpoint. Wanting 2f+1 full disks would let f liars keep a stopped
cluster stopped.

### Left undone

A reserve can still be used up within days, by commits within their allowance and by the chapters of idle checkpoints. Execution then waits until the disks get more
space. Refusing all commits before that point would also refuse those that let history go.
