# Retention and full disks

Each topic has its own floor, and what it still keeps is copied out when a shared chapter goes. History from before that rule stays one whole. A cluster whose disks have filled must get going again by itself, which takes room for mending, room for votes, and that nothing small holds anything large.

## A floor for each topic

### The problem

All topics had one floor. Two tests showed what that costs, on disks of six times `retention_bytes`. A quiet topic's only event was gone after
20 MB of another topic. With a group that never commits, appends to a different topic stopped after 296 batches. Floors in state are the easy
part. Bundles and batches span topics, segments hold many bundles, and each chapter is proved only by the one after it.

### Designs

The first five were weighed on paper, and only the last was built.

| Design | Why not |
|---|---|
| Keep a whole chapter while any topic needs it | A stuck topic that still gets events is in every chapter and most bundles, so nothing comes back |
| Thin chapters in place, and keep all summaries for the chain of proof | A summary is about 45 KB at 512 lanes. One old event pins every later one, without bound |
| Segments for each topic | Bundles must be split on arrival, with a sync for each topic |
| A chapter for each topic at every checkpoint | Two files and their syncs for each active topic, also when all limits are alike. Shared bundles still need pruning |
| Copy survivors to the tail of the bundle log | They mix with short-lived data, and are copied again in every cycle of retention |
| **Keep chapters as they are, and copy a topic's part to a file of its own when the chapter goes** | Chosen. One topic pays no copy, and an event is copied once at most |

An extract must be checked by a broker that never saw the chapter. Hashing its bytes at each checkpoint would hash every payload again.
Believing f+1 peers would need f+1 sound copies, where history needs one. So execution keeps a running hash for each topic, over the hashes and
signatures of its batches and over its records. The index is not hashed at all: whoever gets an extract builds it again, with the code that made it.
Another topic's events in a shared batch are replaced by their leaves, so the producer's signature, and a proof of the event, still verify.

Nothing here depends on the unit being a topic, only on its being a set of lanes. A floor for each slice of lanes can use the same marks and seals.

### Sizes

Splitting the cluster's size equally would waste most of it under one busy topic. Giving each topic the whole of it would overfill disks. Cutting
only the largest topics to one size does neither. A held topic counts only up to that size, or it would erase the others.

Brokers pad each write to 4 KiB, and differ in which bundles they write together, so state charges every bundle a whole last page. Writing into
a page that is already synced would remove the waste, but a torn write could then damage acknowledged events.

Refused batches count against no topic, or a member with no right to write could erase one. The price is that a flood of them makes brokers copy
the live topics out of the chapters. I did not measure that at full load.

Chapters and topics thin their marks separately, and the floor of chapters could then fall between a topic's marks and force needless copies.
The chapters now prefer the marks of the largest topic.

### What it costs

On a machine with a load average near 90, so small differences are noise. Medians of three alternating runs for execution, and two runs for the store:

| | Before | After |
|---|---|---|
| `BenchmarkExecute`, 10 events a batch | 467 ns an event | 506 ns |
| The same, 100 events a batch | 308 ns | 326 ns |
| `BenchmarkFullLoad`, median sync of bundles | 1.06 and 1.11 ms | 1.07 and 1.04 ms |

With `tallylog dev` at a size of 64 MiB, one topic got 270 MB while a group held 60 MB of another. A broker that was then emptied got back all
60,001 held and quiet events, in 12 extracts.

### What I got wrong

- I took a batch's hash to cover its whole header. A test that flips every bit of an extract found the size field, which nothing covers.
- `inspect` called a sound folder damaged, because chapters can go after the checkpoint that records the floor. It now finds the floor as a broker does.

### Space after a burst

Segments grow with the rate, and the active one, the next one and one spare never went. After 200 MB expired under `tallylog dev`, a folder
still had 340 MB a minute later. Now it has 14 MB after 30 s. Leaving every large active segment early would waste its unused end at each burst,
uncounted, so only the oldest segment is ever left.

### Left undone

Extracts are not merged. A slow topic beside a busy one gets a file for each checkpoint at which it had an event, and is charged for it.

## History from the first rules, on full disks

### The problem

Simulator seeds with several topics on small disks failed when they began under the first rules: 32 of 32, and 12 of them took no more appends. There were two causes.

**A group held an event from before the upgrade.** Those chapters have no seals, so nothing can be copied out of them, and all chapters share one floor.
This is the first rules' own limit, and it ends when the group commits those events or is deleted. Lifting it would take holes in the range of chapters, in the
store and in repair, for one upgrade. It stays, and the manual says so. Upgrading seeds now write their held events after the switch.

**Old history was counted without its index and padding.** A trickle of small events filled disks of ten times `retention_bytes`, and the count was still under
the limit. After the upgrade the test's cluster took 89 more appends and stopped, since only new bytes could push the old ones out.

### Options for the second

| Option | Why not |
|---|---|
| Have members lower `retention_bytes`, and raise it again | Two more votes, on a figure that they must guess |
| Drop old history whenever f+1 disks are full | With f liars, one disk that another program has filled would erase it all |
| Count a page for every event | Five times too much for batches of 1 KB events |
| Count the true size from the switch on | The vote itself would delete most of the history of a cluster that has room for it |
| **Count the true size, but only while f+1 disks are full** | Chosen |

The index follows from the marks. Padding does not, since the first rules kept no count of bundles. So brokers report what their bundles take, and the block that
switches takes the (f+1)-th highest figure, which liars cannot raise past an honest broker's. How that divides among the marks is an estimate.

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
3. **A ballast file for each, which only its own kind of write shrinks.** It holds against other programs too. Chosen. They reach full size only [by steps](../bugs/disks/reserve-given-away.md), or as the disk fills, so that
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
[Another section](#small-things-must-not-hold-a-whole-disk) narrows it further, and the fourth rules [make no such cut](../bugs/disks/cut-below-size.md).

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

A reserve can still be used up within days, by joins and commits within their allowance. Execution then waits until the disks get more
space. Refusing all commits before that point would also refuse those that let history go.
