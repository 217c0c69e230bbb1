# Retention

Each topic has its own floor, and what it still keeps is copied out when a shared chapter goes. History from before that rule stays one whole.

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
