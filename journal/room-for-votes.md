# Votes need room that nothing else can take

## The problem

Votes, chapters and checkpoints shared one reserve. Votes are freed only at a stable checkpoint, and a checkpoint needs more blocks and room for its chapter. So whichever
took the last byte stopped the cluster for good. Padding was one way to get there, but valid input does it too: requests of 512 KiB in every block, or a worker that rejects each
small event with the longest reason.

## Options for the reserve

1. **Size it from `checkpoint_bytes`.** The default of 256 MiB would need over half a GiB for votes alone. I turned it around: a checkpoint falls after 24 MiB of blocks
   whatever the setting, and 128 MiB is for votes. Without that limit, a test with large checkpoints stopped after 112 MiB of blocks.
2. **Refuse a chapter that would leave too little for votes.** When another program has filled the disk, that refuses the very checkpoint that would free votes. Not built.
3. **A ballast file for each, which only its own kind of write shrinks.** It holds against other programs too. Chosen. They reach full size only as the disk fills, so that
   a test cluster does not take a GiB.

## A full log could not be freed

With room that runs out on purpose, the cluster still stood still once checkpoints could be written again. Each step that frees votes waited for another vote:

| Step | Waited for | Now |
|---|---|---|
| Writing the checkpoint | A sync of every record, even a later block that did not fit | Only the decisions up to its height |
| Reporting it | The next executed block | Nothing |
| Releasing old files | An append that says they may be missing | Each decision's frame has said so already |

The last came free with another change. Damage to any frame used to make a broker rejoin. Each frame already named the sequence from which none may be missing, so the log
now moves that to its latest decision, and the format is the same. The catch is a broker that fetches lost blocks again: its decisions are then below its latest votes, and must not move it.

A test also showed a leak. A block larger than the file that was ready passed over it, and it stayed until a restart: 20 MB for two blocks of 700 KB.

## Ledger records

No reserve is large enough for these, since a group that is stuck holds the floor while another commits every kept event by itself. Dropping the records would lose the ledger.
Refusing such commits at a broker's door would not bind a hostile broker, and refusing to vote for them would set full and empty brokers against each other's leaders.

So reports say how full their disk is, and execution goes by the (f+1)-th fullest in the block. Once that is into the reserve, every commit is paid from its member's allowance of
1 MiB in ten minutes. Without that, execution in the test stopped at height 244 for good. The limit slows an offender and does not stop it: two members would take about three days
to fill a reserve of 1 GiB, with every disk reported low all that time.

## One block that fills the disk

History went only if `retention_bytes` followed it, and a full disk takes nothing more. I considered dropping a step whenever the total is far past the limit, but that
removes events just acknowledged from disks with room to spare. With the same reports, it happens only when f+1 brokers say that their disks are full.
[what-holds-a-disk.md](what-holds-a-disk.md) narrows it further.
