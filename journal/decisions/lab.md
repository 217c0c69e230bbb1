# Checking the promises on real processes

The lab has no controller, checks every event by sums, and reads a backlog back before it calls anything lost. [The audit](#auditing-from-outside) is a second opinion that shares no code with the lab's checker. It grew to cover what admins do, and then stores.

## The lab is a timetable, not a controller

### The problem

A run has to span dozens of machines that can lose power or be cut off, kill chosen workers among
hundreds, and report latencies of tens of milliseconds between clocks that differ by as much.

### No controller

The usual design has an agent on each machine that takes commands. That is a remote shell by another
name, and the partitions under test would cut it too. Here every process derives the whole timetable
from the scenario and its seed, and machines share only a start time. What that cost:

- A run cannot start when the cluster is ready or end when it is drained, so `setup` and `drain` are
  fixed. I considered ending once lag had been zero for a while, but a producer stalled on another
  machine could then be acknowledged after the workers had gone, which would read as a lost event.
  A run with a backlog does go on, [to read it back](#telling-a-late-event-from-a-lost-one).
- "Kill the leader" has no one to decide it. Each host asks for the cluster's status half a second
  early and strikes on time. Asking at the time itself could find the successor and kill that too.
- Nobody sees at once that a fault missed. So each fault, lie and flood is counted, and a run in which
  one never happened fails. This paid off on the first day: a broker given both `call-silent` and
  `mislead-workers` never told the second, because the first swallowed the heartbeats that it answers.

Twelve runs started together on one machine, and two of them chose overlapping free ports. A run now
holds the first port of an aligned block for as long as it lasts.

### Killing one worker

A process for each worker would be the real thing, but 3,000 of them do not fit on a few machines, and
a killed process takes with it the record of what it was given, which is the part most worth checking.
So the client takes a dialer, and the lab's holds the sockets. A kill closes them before the client
hears of anything. A freeze leaves them open and unread, and ignores the client's own closes.

### Honest due times

Each producer is a Poisson stream, and an event's timestamp is its due time, so a blocked producer
cannot hide the events that it failed to send. A test stalls a log in memory for one second of four,
and p99 comes out just under a second; a closed loop would have shown almost nothing. Values are slices of one
random pool, so making one copies nothing.

Against that log in memory, at 400,000 events/s from 210 producers, the lab's own work was 4.8 to
5.0 µs of CPU an event and about 23,000 allocations for 1.6 million events (`BenchmarkTheLoadAlone`,
4 cores of a busy machine, three runs). A producer sends at most once a millisecond, and that wait
counts as latency.

### A thousand hosts

Three things that were harmless on 80 hosts grew with the plan. Every process asked the time 20 times a second, of a host that also produced. Every workers' host asked for all lanes twice a second at the end.
And one missing record voided the run. Now the questions are spaced by the size of the plan, the timekeeper can have a host to itself, 16 processes read the backlog, and a missing record is a problem beside the figures.

Outages from outside must be found in the records. The watcher's view of a quorum comes late by its own redialling, which would flatter the time to the first acknowledgement. So each broker notes when it starts, or hears the timekeeper
after a silence. That covers power, freezes and partitions alike, but not a partition that leaves the timekeeper with the minority.

A latency histogram for each lane and second would let the judge leave out hostile workers' lanes exactly, but would take some 50 KB for five lanes. A worker keeps those only for the events that it inherited. Events that queue behind
them still count, so the figure errs on the high side.

## Checking every event without keeping any

### The problem

Three minutes at 400,000 events/s is 72 million events. Even 8 bytes for each, on both the producers'
and the workers' side, is over a gigabyte, and the records have to come off dozens of machines at about
a megabyte each. Sampling would have been easy, but one forged payment in millions is exactly what the
product promises to stop, so a checker that could miss it proves little.

### Options

These were weighed on paper; only the last was built.

- **Self-checking events** (a checksum and sequence number inside the value). This finds forgeries with
  no records at all, but not an event moved to another offset, nor two consumers that saw different
  orders, nor a wrong position in an acknowledgement.
- **Reading the log back at the end.** Retention holds five seconds of full load, and it would check a
  reader rather than what the workers were given.
- **A sum for each block of offsets, on both sides.** Addition does not care which producer, process or
  machine saw which event. It breaks on delivery at least once: after a kill, two workers hold
  overlapping parts of a block, and neither knows where the other stopped.
- **Running sums as equations.** Let P(x) be the sum of a lane's fingerprints below offset x. A
  producer's block says P(b) - P(a) = s, and so does any stretch that a worker got. A union-find with
  distances takes them all, and any equation that closes a cycle with the wrong sum is a violation.

The last needs the overlaps to end at offsets where both workers noted their sums. The new owner starts
at a commit, which is the end of one of the old owner's calls, so each tenure keeps its last 128 of
those. The old owner stopped at some event that was sent before the new owner's first call, so a new
tenure notes its sum after each such event, up to one block. The tests forge one event that only the
killed worker saw, and one that only its successor saw again, at block sizes of 1, 16 and 4,096.

With a block size of 1 the same code is exact, and can tell an event of unknown outcome from an invented
one. The simulator uses it that way, so there is one checker.

### What it came to

A 20 s run at 50,000 events/s left about 195 KB for each of four load processes, and matched all
999,048 events. Most of that is histograms and tenures, which do not grow with the rate.

I got one thing wrong. The first version kept the content hash of each event of unknown outcome, on
the guess that there would be few. An overloaded run on separate machines left 1.8 MB on a producers'
host after 20 s. The suspicion fell on the block size, but that record held 1,925 block sums and 185,129
such hashes. Those hashes cannot be used unless the block size is 1, so now only their number is kept.

Fingerprints are 32 bits and not cryptographic: the lab's liars do not aim at the checker.

## Telling a late event from a lost one

### The problem

A starved run ended before its backlog drained, and the lab reported `nothing-lost` as broken. The events were probably late,
but nobody had shown it. A check that cries wolf under overload hides a real loss just where one is likeliest.

### Options

| Option | Why not |
|---|---|
| A longer `drain` | Every healthy run pays for it, and no length is enough |
| Keep workers going while they make progress | It changes the run's figures, and still proves nothing when its bound is reached |
| Ask the brokers where the lanes end | That is their word. The events may be gone or changed |
| **Stop on time, and read the backlog back** | Chosen |

Each workers' process reads its share of the lanes from the committed offsets. An undelivered event is late only if such a read began
at or before it and reached the last acknowledged offset. Its content goes into the same sums as any delivery. An earlier replay
does not count, since the event may have been lost since. A late run still fails, but as a missed target.

The lab has [no controller](#the-lab-is-a-timetable-not-a-controller), so each host asks the cluster whether all is committed, from the moment that producers
stop waiting. In a healthy run the answer comes before the end, and nothing is longer. Otherwise a host keeps its servers up for
`overtime`, since it cannot know when another has finished reading. If the read does not finish either, the rest counts as lost.

### Moves, judged always

With hostile workers or outside faults no move needed a cause. Now hostile workers have stays like the others, and excuse only the
moves that they touch. A member that had a lane taken could also gain lanes with no cause for ever. I first meant to let that lapse
with its strikes, but those last two minutes each, about as long as a run. The excuse now ends with the need: the giver must have had
two lanes more than the taker. The records of the full-size run pass these rules once its hostile workers are given stays.

The audit looked away for 20 s after any stall, because a member could be held back with nothing to show for it. That was the
product's fault, since an operator could not see it either. Such a member is now listed, and the audit judges every state at rest.

### Two false alarms that were left

**A fixed overtime.** With 150,000 events uncommitted, two cores and an overtime of 2 s, the read was cut off and the lab reported
`nothing-lost` broken 20 times. Calling unread events "unknown" would have hidden a real loss behind a slow read. The overtime now bounds
only the time without progress, and the same run has no violation. A retry that gets no further is no progress, so a read of lost events still ends.
On several machines, a reader keeps a named producer open, and the servers' hosts stay while they see one. With an overtime of 1 s they stayed the 4 s that a read took.

**A seizure that nobody heard of.** A starved run broke `fewest-moves` twice, both times in its last second. The checker excuses repeats
only if the old owner was told that its lane was taken, and workers are unplugged at the end. The lab now also reads the group's history
of moves. In another starved run that history named 196 epochs whose owners had reported them taken, 39 whose owners had reported
nothing, and none of the 115 that were handed over in order. A seizure counts as a lost lane, and never overrules what an owner was told.

### Two checks that were still loose

With outside faults, only lanes that a rogue had held counted as late, so no harm to the others could fail such a run. The lab is not told of those faults, but they leave traces: a pause in all
acknowledgements, an honest broker that goes or comes, a worker that expires. Other lanes are now excused only during one, and for as long again plus 5 s. A hostile member's broker leaves no such trace, or it could excuse itself.

The death of any hostile worker excused every move of the next 15 s, so beside workers that keep dying no move needed a cause. A death now excuses only a handoff that it fell in, and none once
its member is sure to be held back, since its joins then draw no lanes.
I planted a bug that swaps two honest workers' lanes now and then, and ran `rogue-workers.toml` once with each check. The old one passed it, and the new one found 7 moves with no cause.

## Auditing from outside

The lab's checker was written beside the product, keeps sums and not events, and runs many clients in one process. A mistake that it shares with the
product would pass. So the audit was written apart from it, from the promises and the public API.

### Choices

| Question | Chosen | Instead of |
|---|---|---|
| What to record | Every call and answer, unbuffered, a file for each process | Sums, which scale to full load but cannot name the event. The audit stays at a few thousand events a second |
| How to kill a client | It is a process, and gets SIGKILL or SIGSTOP | Closing its sockets, which leaves its timers and goroutines running |
| How to cut a link | Each process's sockets swallow bytes while a file exists | A proxy before each server, which cannot tell which process is dialling |
| Whether each honest broker stores everything | Read the topic with deliveries allowed from only three of them | Opening their folders, which trusts the store's own reader |

### What it found

56 seeds ran on a loaded machine, with 20 to 45 s of faults at 2,000 to 5,000 events/s: about 3,200 faults, 117 outages, 112 lost disks and 1.27 million
sends. Nothing was lost, doubled, reordered or wrongly committed, and nothing hung.

Four seeds failed `fewest-moves`. Each time the check asked for more than the product promises, and the docs had not said so:

- Seed 2: a description ran in the same block as a join, before lanes were planned. The group is now at rest only if two descriptions in a row agree.
- Seeds 303, 307 and 311: a member that has just stalled a lane gains none, before any penalty shows. Counts were then not judged for 20 s after a stall; [now they are](#moves-judged-always).

All four records pass the mended check, and so did the 26 seeds that ran after both changes.

Five of the simulator's planted bugs were tried on it, with one seed of 20 s. A lost cursor, no fencing and no new epoch were caught at once. Trusting f
copies and storing a retry again were missed in the first run and caught in the second. I did not find out why. My guesses are that the 2 s given to the
reader with too few sources passed before it had started, and that no executed batch happened to be sent again. That wait now grows with the machine's
slowness. One short seed proves little.

### What reading the code found

The audit's liars tell only the lab's lies, so I also read the path of an append as a hostile member would. Each of these has a test that failed before its fix.

| Hole | Fix |
|---|---|
| A relay sends bundles after a gap and reopens its stream. They are synced and never ordered, so retention never counts them. 420 MiB sent left 1,281 MiB of segments | A rate for abandoned bytes, which left 289 MiB. Compacting segments would remove them altogether, but the store writes each byte once |
| One liar's report was enough to start a pull, so liars could fill all 128 with bundles of their own | An unordered bundle is pulled on f+1 reports |
| With three members' bundles late, a broker waited as long as the relay sent anything at all | The wait ends after 1 s |
| A restarted broker told relays that it had executed nothing of a stream until its next bundle | It starts from its checkpoint |
| A relay decoded a broker's 16 MiB head with no bound on its fields | The fields are counted first |

### A second look, after the work on speed

Reading the docs again beside the audit showed what it never did. No relay of its own lied, and producers prefer those relays, so nothing attacked results that
share a proof. It asked for no proof, damaged no file, left no group without workers, and never reached retention.

| Added | Shown to fail by | It then said |
|---|---|---|
| A relay that changes an offset in a result that shares a proof | A producer that does not check the link between results | `acknowledged-is-stored` |
| Proofs of random events, held against the log and the ledger | A verifier that ignores the worker's request | `proofs-hold` |
| The same proofs with one bit changed | A verifier that ignores the brokers' signatures | `proofs-hold` |
| `--full-disks` | The product as it was before [full disks could drain](retention.md#a-full-cluster-must-be-able-to-drain) | `progress`, on 4 seeds of 4 |

Each of the first three was caught by the first seed tried. `only-liars-accused` and `full-disks-drain` are shown to fail only on doctored records.

The small disk is a wrapper that refuses to grow a real folder, since mounting a small file system takes privileges that a test should not need. Its
first runs, at 2,000 events/s, proved little: the old product drained on one seed, and the other was spoilt. Brokers come to differ only in what was
on its way as they filled. At 9,000 events/s the old product left gaps every time. Two seeds never appended again, and two never mended their gaps.

The spoilt seed looked like the very hang that I was after: no event handled in 90 s. But two brokers' files had last changed at the instant that
they were frozen. My shell had exited meanwhile, and a stopped `sleep` showed that this hangs up stopped processes. The audit took any death by a signal
for its own kill. It now says so, and keeps the cluster's status when it waits in vain.

Two describers at once also made `fewest-moves` nearly idle, at 44 things judged where there had been 660, since it wants two descriptions that do not
overlap. Only the printed counts showed that.

One promise broke, on seeds 9021 and 9025 of `--full-disks` at 20,000 events/s. A search of a group's history with no starting height is to begin at the
oldest entry kept, and it failed with `ErrTrimmed`: retention had moved between learning the floor and asking. It now starts again, unless it has
already given an entry. `Read` has the same race, and is documented to end with `ErrTrimmed` then. Seed 9043 met that: lane 0's start
went from 2,221 to 2,491 during the last read. The audit was wrong to fail it, and now reads again, but only if the lanes' starts are seen to have moved.

Seed 9059 showed the other side of that race: a read from only three brokers gave nothing for a minute, after which I spoilt the run by deleting its data.
So the cause is inferred, and not seen. If retention passes between their answers, two have sent the events and one calls them removed, and neither side ever
has f+1. A test of just that hung in the same way. A reader now asks the senders again, after a second and then ever more rarely, so that a liar who
calls events removed cannot keep slow sources from ever overlapping.

## Auditing what admins do

The audit never changed the configuration, and never lost more than one disk. So upgrades, recovery, retention for each topic, revocation and groups that
are made again had been checked only by their authors' tests, and never by its record of real processes amid kills and lies.

### Choices

| Question | Chosen | Instead of |
|---|---|---|
| How to judge them | Do them amid an ordinary run, so that every earlier check applies, and add one small check each | A run of its own for each, as for full disks, which most checks cannot judge |
| Which topic is the quiet one | The audited one, beside a topic that is sent 16 times its size. Its reads, ledger and proofs then come from extracts: 69 to 127 files in five runs | A new topic with one event, which shows only that the event is still there |
| Whose disks are lost | A liar's and two honest brokers'. Every quorum then had a whole, honest broker, so any loss is a violation | Three honest ones. A bundle may then be left only with the liars, and a failure would prove nothing. Six seeds of that passed all the same |
| Who acts | The real commands, each in a process | The Go client, which cannot sign a plan or issue a certificate |

### What it found

36 seeds ran at 500 or 2,000 events/s, on a machine with three to five times as many runnable threads as cores. They held 35 recoveries and 20 upgrades,
some with the recovery before the upgrade. No promise was broken.

Two of the first four failed `proofs-hold`, and the check was wrong: a proof shows the commit of every group, and the check knew of one. Both records pass now.

A group that was made again in a cluster left under the first rules failed `remade-group-is-another` at once, with both groups' commits in one ledger. The
other four checks have failed only on doctored records.

A revoked client stops sending as soon as it is told, so its check mostly shows that the key cannot come back. It does not try a client that ignores the refusal.

### The lab's excuses for a move

The lab's checker had come to excuse a move after any seven short stays of a member, however far apart, and any move away from a member with many workers.
It now follows the allowance of six a minute, and needs the giver's member to have had two lanes more than the taker's. One run of `rogue-workers` still passes.

### A write that seemed to need no quorum

On a crowded machine, the command's script `events` once had a line acknowledged just after it had sent SIGSTOP to two of four brokers. A process's other threads
run on until the one that takes the signal gets a core. To tell that from a fault, I stopped three of seven brokers and wrote at once, in turn with and without
waiting for every thread to show as stopped. Lowering their main threads' priority showed nothing: none of 241 writes was acknowledged. With those threads held
to one busy core, 26 of 63 were acknowledged without the wait, and 0 of 62 with it. The script now waits for the stop.

## Auditing stores

Splitting a broker into a voter and stores gave a member several disks and processes that fail apart. The audit knew of none of them.

### Choices

| Question | Chosen | Instead of |
|---|---|---|
| Who strikes stores | A saboteur of their own, beside the voters', so that the two kinds of fault overlap | One saboteur for both, which never has a store come back while its voter is starting |
| How many disks may be lost | One member's at a time, once every honest member is whole. Then any loss is a violation | Two, after which a bundle may be left only with the liars |
| When stores are added and drained | Throughout every ordinary run, by the commands of the manual. A drained store is deleted at once, and its address is used again | One operation under `--with`, which would meet few faults |
| A full disk | A fault like any other: the folder may not grow for a while, and half the time the process starts on it | Only `--full-disks`, whose record most checks cannot judge |
| Whether a fault costs under a second | The lab and a test on the simulated host | The audit, in which faults overlap and the wall clock is the machine's |

A voter whose own stores forge manifests must stop when it sees that it has diverged. That exit is the only one that the audit excuses. In seed 22 both liars drew that lie,
and then an honest disk was rolled back. The cluster stopped, as it must with three faults, so now only one liar may tell it.

### What it found

Over 35 seeds ran to their end on a crowded machine, with every operation and with full disks. Nothing was lost, doubled, reordered or wrongly committed. The seeds that failed were the audit's own faults:

- A liar garbled the frames between its own voter and stores, and so diverged and stopped. That lie now spares them.
- Both liars stopped themselves, as above.
- A recovery came while every worker was dead. No lane moved for it, so the check did not expect the jump of epochs. It now also goes by the time of the outage.

One stall is not explained. In two runs with a recovery, seeds 8 and 23, a last read from only three honest members took 28 and 49 s, where 1 s is usual. It gave the right events,
no source was dropped, and no repair was logged for most of that time. Both folders were removed, since the seeds passed. I guessed at damage that is found one bundle at a time, but reads
over freshly damaged stores took 3 s at most. Neither seed did it again on a later build, nor did about 60 reads just after a restart of all. The audit now prints how long each of those reads takes.

### A frozen store of a member that is needed

With all seven members at work, the lab's killed, frozen and wiped stores cost a producer 0.16 s at most. That says little, since five others make the quorum.
So I killed two brokers first, which is what two liars can do by not reporting. A frozen store then held one producer up for 1.19 s.

I first blamed the relay, which waits 1.5 s before it leaves a silent store, and began to shorten that. But the voter already pulls what a relay does not bring. The cause
was the bundles that it had admitted at that store and that were never synced. Each kept its place, so no other copy was taken until the store was dropped after a second.
A first test with producers did not show it, because they left for a relay on the other store within 0.5 s. The test now follows one stream.

| Option | Verdict |
|---|---|
| Drop a store after 0.5 s | A false drop costs a rejoin, the store's consumers and a round of repair, and busy machines do pause for that long |
| Fail all writes at a store once it is slow | One long sync would have the voter pull every bundle that the others ordered meanwhile, though nobody waits for it |
| Give up only unordered bundles, and only while streams are leaving that store | Chosen. It costs little unless the cluster is waiting |

| The longest wait of a bundle, in simulated ms | Killed | Frozen | Disk hangs | Full |
|---|---|---|---|---|
| Before | 320 | 1,100 | 1,580 | 660 |
| Giving up | 320 | 600 | 380 | 660 |
| Also not waiting for a relay behind that store | 320 | 500 | 380 | 660 |

On real processes, at 3,000 events/s on a machine with three runnable threads a core, the frozen store cost 1.19, 0.99 and 0.59 s, in one run each.

### Two liars who were never asked

The scenario with two liars first failed because their lies about pulls went untold: with standalone relays and whole links, nobody pulls. A liar's standalone
relays now tell its relay's lies, so one of them keeps bundles from two honest members.

## The long checks on a crowded machine

All 37 scenarios of the long checks were run while 32 cores had 200 to 600 runnable threads. Processes waited for a core over 95% of the time, and blocks fell to between 1 and 7 a second in the failures that I read.
No run lost, doubled or changed an event. Of 30 at their full size, 20 passed. Most failures were late events and lanes taken from starved workers. The other seven, and five of those ten, passed with a tenth of the clients.
`quorum-loss`, `crowd-without-quorum` and `store-at-full-load` failed at both sizes, and `store-frozen` in all but one run. They were [run again](#the-scenarios-again). Three faults were the lab's own:

- `repairs` had no checkpoint by its wipe at the lower rate, so its lies were never told.
- The delay of frames ran steps after their connection had closed, which crashed two stores.
- A move was called needless when a worker had joined and left within 120 ms, and the lane that was on its way to it went back.

`dead-and-lying` also broke `fewest-moves` once, amid 11 lost lanes. Its records were not kept. A failed run's records now stay, and it has been [traced in other runs](#a-move-that-a-penalty-put-off).

The worst day on real processes, with 20 workers and 1,000 events/s at 5 blocks a second, broke no promise but missed most targets. Hostile workers were not contained by the lab's measure, which any lane a second late upsets, and the median event took 0.6 s.
`worst-day.toml` itself, at 4 blocks a second, fell behind in the rush and never caught up. The group got half of what came, and healthy workers lost 716 lanes, though again no promise broke.
Workers dropped sources 2,642 times for events that nobody else had confirmed within a second, and each drop throws away what that source had sent. I suspect that of deepening the collapse, but could not measure it in such noise.
So the day is also played in the simulator, where it meets them. There a worker that drips at just its lane's rate was contained only after 31 s, [as before](lanes.md#within-15-s), and the case now has a slower one.

### A move that a penalty put off

Six more runs of `dead-and-lying` under load broke `fewest-moves` in three, with 7 moves in all. Each went to a worker that had joined 20 to 57 s before and had been given no lane.
In the one that was logged from inside, the worker's member was held back, and the lane came when its limit rose. That is the group's rule, but the checker knew of a penalty only by a lost lane or a flap,
and never allowed a move within a member, which four of the seven were.

Excusing every late move to a newcomer would have hidden a slow assignor. The lab now notes the penalties that descriptions show, and a recent one explains a move that evens the counts.
If the member was healthy, the run still fails, under that name. Six further runs broke no promise, and two of them had such moves. All twelve failed for lanes that starved workers lost.

The penalty in the logged run was a fault of the product: a killed worker [kept its session](lanes.md#silence) until its lanes stalled.

The excuse for a worker that leaves just after joining had no bound, so one such worker explained any number of moves. It now explains no more than their giver had lanes.

### The scenarios again

The machine was less crowded, but never idle: processes still waited for a core 77% to 96% of the time. These are all the runs, at the size of the long checks.

| Scenario | First run | Later runs |
|---|---|---|
| `quorum-loss` | Failed. A worker killed in the outage kept two lanes to the end, [which was the product's fault](lanes.md#silence) | Passed |
| `store-frozen` | Failed. A starved worker expired before the load began | Passed |
| `store-at-full-load` | Passed | Passed |
| `crowd-without-quorum` | Failed, with 354 lanes lost | Failed three times, with 378, 100 and 296 lost |
| The 13 that had been run with fewer clients, `dead-and-lying` and `repairs` among them | Passed | |

`crowd-without-quorum` could have passed on no machine. Three of its workers leave so early in the 15 s without a quorum that their 10 s run out, and the lab called that a problem. It now expects it of just such leaves.
The rest is open. In the last run, 225 lanes were taken for silence while the producers connected, and 85 after the brokers woke, with no core idle at either time.
In the profiled run, dialling was a quarter of a load process's time, and the three brokers voted again only 14 s after they woke. I did not find out how much of that would remain on separate machines.

## Auditing hostile clients, clocks, keys and Kafka

The audit's clients were all honest, so a broker that took anybody's commit would have passed it. It also had no wrong clock, private topic, change of keys or gateway.

| Question | Chosen | Not chosen |
|---|---|---|
| Whose vouchers a forger carries | Those of f+1 brokers, whose keys it is lent, so that each trick breaks one rule alone | Only the liars', with which a missing check of the owner hides behind the check of vouchers |
| Which topic is private | The audited one, from the middle of the run. Every check is then of encrypted events, and the earlier values show that the search of the disks works | A second topic, with checks of its own |
| How Kafka's records are judged | As one more outbox, by the same checks | Apart |

I planted four bugs: no check of a lane's owner, f vouchers in place of f+1, no encryption, and retention by block time. The new checks caught each in one short run.

The runs found one fault of the product. `OpenProducer` under a retired CA blamed an outage and did not match `ErrDenied`, so a program would have tried for ever.
Two of my expectations were wrong. A proof lacks the worker's key once its member has changed its CA, as the docs say. And while 2f clocks are behind, block time cannot make up an outage, so dates lagged by 0.6 s.

On 32 cores at a load of 500 to 800, three runs outlasted the audit's patience while a broker refilled. In the two that I followed chapter by chapter, it never stopped: one fetched 104 chapters in 100 s, and lacked about as many more.
A refill takes one chapter at a time, and the audit's are of 1 MiB. I left the limit as it is.

## The last run of a crowd

The scenarios have not been run as a whole under version 5 of the rules. When it was last run, `crowd-without-quorum` took about 8 s to bring its p99 back, against a goal of 5.
