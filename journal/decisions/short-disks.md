# On short disks, appends wait and nothing is removed early

The seventh rules change what happens between disks that have room and disks that are full. The code is `short_disks.go` and `dues.go` in `core/state`, `core/group/dear_commits.go` and `client/producer/held_back.go`.

## A group that falls behind

### The problem

On 268 machines at 400,000 events a second, a group fell behind for good, and the disks were full after about 90 s. Brokers differ in which late bundles they then refuse, so each has gaps, and two voters spent 0.3 to 0.4 cores on listing theirs. The rule that [holds a topic back](../bugs/disks/stuck-group-stops-other-topics.md) was made to protect other topics, so it ignored a cluster of one.

### Options

These are from `TestAppendsWaitBeforeAStoppedGroupFillsTheDisksAndResumeUnaided`, in the simulator, with one seed. Four brokers have disks of 192 MiB, `retention_bytes` of 32 MiB, and 8 MiB of events a second. One group has no worker until appends have waited for 30 s. Each cell has the figure without stores, and then with one store each. Each broker is sampled ten times a second.

| Option | Share of the disk that events took | Samples of a full server | Samples with gaps | Seconds until normal |
|---|---|---|---|---|
| The sixth rules | 0.52, 0.53 | 1,353, 1,352 | 6, 12 | 1.1, 1.6 |
| Hold the topic back, and producers resend each second | 0.47, 0.48 | 55, 0 | 84, 0 | 3.2, 6.8 |
| **Hold it back, and producers ask** | 0.47, 0.48 | 0, 0 | 0, 0 | 4.4, 4.6 |

Until appends waited, the other group's p99 was 46 and 53 ms in every row. So a stopped group slows nothing while there is room.

**My first guess was that dropping the test for one topic would do.** It does not, as the second row shows. Execution turns a batch away only after every broker has stored it, and a producer sent all that it had in flight again each second. So the tries filled what the hold had kept free. A producer now asks, with a renewal of its session that names the topics, and sends nothing until the answer is yes. A batch with a worker's results is still sent again, since it may go in during a hold.

| Option | Why not, by reasoning |
|---|---|
| Brokers grant relays nothing | A bundle has many topics, and the results that a group needs in order to drain |
| Relays drop a held topic's batches | A producer cannot tell that from a hostile relay, and would try every other |
| Ask by a description of the topic | It carries every lane's offsets |

Four smaller changes follow from the same aim.

- The hold goes by the newest expired mark. By the oldest, each step that a group passed opened the topic before any room was back, for up to a minute if the limit was the age.
- A held topic gets a checkpoint within a second of its group passing history that is past its age.
- It begins with at least an eighth of what is kept still free, up to 4 GiB, which is ten seconds of the full load. It ends at half as much again, since each new hold wastes what was in flight.
- A broker read the rows of every chapter with a gap again after each checkpoint. It now does so only when a floor has moved. The gain was not measured.

`TestAGroupThatFilledEveryDiskDrainsThem` no longer filled its disks under these rules, so it runs under the sixth, and `TestAGroupThatHasHeldItsTopicBackDrainsIt` plays the same under the newest.

On real processes, four brokers with disks of 600 MiB and a size of 96 MiB held their only topic back at 334 MiB. The producer's last 100 MB were in 6 s after the group had started.

### What it costs

A group's outage is ridden out for about a tenth less long. Appends resume up to 4 s after there is room, since the questions back off so far. Batches that are turned away as a hold begins stay until their chapters go, and once they pass a sixteenth of `retention_bytes`, brokers copy what is kept out of those chapters. Nothing here has run at full size.

## What a topic keeps beside its size

### The problem

Lists of lanes, other topics' hashes and unmatched commits are really on the disks. So the sixth rules counted them once disks were short, and [events went early](../bugs/brokers/shared-batch-charge.md). A topic of 16 MiB and 4,096 lanes kept 52 of 4,216 one-byte events, after another program had filled the disks to three quarters.

Disks are finite, so if those bytes never count, something must stop them from growing.

### Options

| Option | Verdict |
|---|---|
| A topic with over its share takes no appends | Tried under the sixth rules, and undone. One hostile worker or writer could pile up the share while there was room, and then stop all the topic's other writers until its age |
| Pace the topic's steps, so that its share lasts for its age | On paper, the total is not bounded, since each age adds another share |
| Space out every worker's commits | On paper, a hostile member with a worker for each lane still adds a whole commit for each event |
| Formats that list only the lanes that grew | The real cure for lists. It changes seals, repairs and archives, and is untried |
| **Forgive what was added while there was room, and stop each member that then adds more** | Chosen |

The disks are *short* when the sizes need more than the room that is left, and the bytes beside all sizes pass an eighth of that room. If the sizes promise more than the disks have in any case, those must also be half full. A topic that then keeps over its share beside its size opens two accounts for each member, and new events pay them off in equal parts.

- Sends pay for the list of lanes of each small step that they begin, and for sixteen times the hashes that they add, since no event ever matches those. An overspent member's sends to that topic wait.
- Commits pay for what they take beyond their events' index. An overspent member's small commits are refused, so it commits more at a time or loses its lanes. If no other member has a worker to take those, the commits go in and the topic's appends wait instead.

The accounts close once the disks have room, or the bytes have reached their age. No vote or restart is needed.

On real processes, a topic of 16 MiB and 4,096 lanes got two events a second beside a busy one, until another program left 24 MB of room. Its writer waited, and the busy topic went on. Once that program's file had gone, the writer finished by itself, and all 20,140 events were there, in 20 MiB.

### What is left

A busy topic decides how often a quiet one must list its lanes. So on disks that lack [the room for lists](../../docs/sizing.md#disk), a busy topic can bring each writer of a wide, quiet one to wait, until there is room or the lists expire. That room is bounded by the quiet topic's own size and lanes, whatever others do. Hashes reach the disks only when chapters go, so those of sends that were taken earlier can still arrive once the disks are short.

## What counts toward a size

Groups' ledgers and a slow topic's lists of lanes count toward its size only in proportion to its events. With one group, events keep at least half of the size. The rest is kept beside the size, as are the hashes of other topics' events from sends that span topics, and none of that ever pushes an event out.

If those bytes take room that the sizes need, the member that adds more must wait. Its sends to that topic wait, or its small commits are refused so that other members take its lanes. If no member can, all of the topic's sends wait. `tallylog topic describe` says why, and sends resume by themselves once the disks have room or those bytes reach their age. Moves of lanes and the ledgers of members' own groups are [limited](../../docs/costs.md) too.
