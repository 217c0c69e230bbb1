# Votes, syncs and heights in flight

Agreement syncs three times a height, and decides one height at a time. Full pipelining was built and dropped, and then only the WRITE went one height ahead. Across sites, [eight heights in flight](heights-in-flight.md) and [eager bundles](eager-bundles.md) have since replaced that.

## What is synced when, and how a broker comes back

### Three syncs a height

The leader's proposal is its WRITE, so they share a sync. A decision starts no sync: one would still be running when the next proposal
arrived, and the WRITE would queue behind it. With 5 ms links and 1 ms syncs the simulator shows exactly 18 ms a height.

Two shortcuts were rejected on paper:

- **Counting one's own ACCEPT before it is synced.** A broker could then execute on 2f others' votes and its own, crash, and forget its lock. With f liars among
  those 2f, the next leader may see no lock at all. So a broker's own votes come back to it after the sync, like anyone's.
- **Sending the proposal before the leader's sync** would save one sync of three, 0.3 to 0.9 ms. But an honest leader could then sign two blocks across a crash,
  and two signed blocks would no longer prove a lie.

### What the simulators found

- Handing a decision on before it is durable is safe, but I missed that a *checkpoint* of it could reach the disk first. After a blackout that broker started above
  the block, unable to vote for it or to prove it, and with one more broker out the rest waited for ever. A checkpoint now waits for the vote log.
- Treating every unreadable record as damage was too strict, twice. Votes cast with a key that had been replaced, and stored complaints from before a change of
  keys, both set the must-rejoin mark on sound brokers until no quorum was left. No vote is cast under such a key now, and such complaints are passed over.

### Dating a rejoin

The first design dated a rejoin request from the newest block that peers prove. That block is useless after an outage, when the next one jumps past the request's
expiry, and in a new cluster there is none. The request is dated from the peers' reports instead, by the same median as block time. It is sent again every
250 ms with one nonce for the whole run, so it does not matter which copy is ordered, or whether a checkpoint skips one.

### Testing the core's simulation

I planted 14 bugs, one at a time, and counted failing seeds of 200. At first the simulation looked only for forks, and was nearly blind to bugs in the leader change. It now audits every
vote that an honest broker sends, and half of its runs lose all ACCEPTs so that one height has many rounds.

| Planted bug | Forks only | With the audit |
|---|---|---|
| 2f WRITEs lock | 114 | 162 |
| 2f ACCEPTs decide | 181 | 90 |
| A vote is sent before its sync | 42 | 173 |
| A CHANGE hides the lock | 1 | 190 |
| A restart forgets the lock | 1 | 173 |
| The leader picks the oldest lock | 14 | 81 |
| A follower ignores locks | 0 | 18 |
| A follower takes any lock for the latest | 0 | 1 |
| CHANGEs of any round justify | 0 | 4 |
| No check of validity | 7 | 2 |

The last four also fail a table test. Two more (a restart forgets its votes; nobody joins complaints) fail only a transcript. Two fail nothing (a restart forgets
its term; a proposal of an old round is kept): the rule that a broker's votes only ever rise still stops the bad vote.

In 10,000 seeds the audit then failed twice, and both were its adversary's fault. It had used CHANGEs that were signed but lost in a crash before their sync,
which no real peer can have. It now gets only votes that were sent.

## One height at a time, not pipelined

[A later section](#two-heights-in-flight-across-sites-only) lets two heights overlap across sites, in a narrower way than was tried here.

### The problem

With one height at a time, something that becomes due just after a proposal waits for that whole height before its own starts.
In one site that is a few milliseconds. Across sites 20 to 65 ms apart it is 50 to 65 ms, out of a p99 budget of 300.

### What was built

Commit `dd28bb6` ("Try agreement with four heights in flight") runs k cores side by side, one for each height mod k. Proposals are built
and checked against a second control state that runs ahead, and the leader spaces them at 1/k of a height. The next commit reverts it.
It is right only while nothing fails, so its figures are the best that a finished one could reach.

### Figures

**Simulated delays**, seven brokers, 0.5 ms syncs, and no cost for CPU (`go test ./internal/broker/voter/order -run '^$' -bench . -benchtime 1x`).
Sites are 20 to 64 ms apart. The simulator adds a latency for each end, so two brokers in one site are as far apart as two sites.
p50 / p99 in ms:

| Heights in flight | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Request to decision, one site | 6.5 / 9.1 | 6.2 / 8.4 | 5.6 / 6.9 | 5.6 / 6.9 |
| The same, four sites | 79 / 105 | 67 / 81 | 60 / 67 | 56 / 60 |
| The same, leader at the farthest | 93 / 125 | 79 / 98 | 70 / 79 | 65 / 70 |
| Event to acknowledgement, whole brokers, four sites | 155 / 200 | 130 / 171 | 122 / 159 | 117 / 153 |
| The same, leader at the farthest | 175 / 236 | 148 / 210 | 138 / 196 | 176 / 189 |
| Blocks a second: one site; four sites | 225; 19 | 391; 35 | 500; 69 | 500; 139 |

(500 is the rate of requests in that test. I did not find out why the last p50 at depth 8 is worse.)

**Real processes** on one shared 32-core machine, 5,000 events/s, 64 lanes, 12 workers, 8 s a run, the two builds alternating. Other
work held the load average between 19 and 260, so only the direction means anything. p99 from due time to delivery, in ms:

| | One at a time | Four in flight |
|---|---|---|
| No added delay | 128, 210, 74, 35, 65 | 246, 543, 95, 119, 122 |
| 20 ms added to every frame that a broker receives | 323, 279, 264, 213, 282 | 315, 264, 202, 166, 289 |

**Separate machines in four sites**, 20 to 65 ms apart: the clearing scenario at 50,000 events/s, 14 s a run, `dd28bb6` and its parent in turn.

| | One at a time | Four in flight |
|---|---|---|
| p50 / p99 | 182 / 256, 172 / 228 | 152 / 205, 151 / 210 |
| A broker's packets a second, in and out | about 33,000 | about 43,000 |

### Why one at a time stayed

- Across sites pipelining is really better, by about 35 ms of 240, as the simulator said. But one at a time is inside the 300 ms there, and later work on
  pacing brought it to 163 / 213 on the same machines.
- In one site, which is the main job, it can gain 2 ms in simulation, and [on paper 3 to 7](blocks.md#reports-ride-with-votes) at full load. On a busy machine it lost all five pairs. My guess at the cause is that
  each block costs every broker two syncs, a dozen signatures, an execution and a signed root, and it makes up to twice as many.
- Finishing it is most of a second protocol. A leader change can replace a block that later ones were checked against, so either locks
  must form a chain or a block must stay valid after any predecessor. A rejoin must wait k more heights. A new configuration is no longer in
  force from the next height unless the pipeline drains first.

I expected depth 2 to get nearly all the gain. It gets about two thirds of depth 4's. If cross-site latency ever has to fall, the first thing to
try is smaller: send only the next *proposal* when the leader locks, and have followers hold it until they decide. On paper that saves one
message delay of six and changes no follower's rule. It was not built, and the next section says what was.

## Two heights in flight, across sites only

### The problem

With round trips of 30 ms, waiting for a block took 56 ms of an event's 169 and agreement took 35. The goal for four sites is a median of 130 ms and a p99 of 200.
[An earlier try at pipelining](#one-height-at-a-time-not-pipelined) gained 35 ms, but was right only while nothing failed.

`BenchmarkDelivery` in `broker/voter/order` now times an event from producer to consumer in simulated time. Each of seven members has a voter, a store, a relay, a producer and a consumer at its
site. The four sites are 20 to 65 ms apart. It charges nothing for processors, and on one site it shows 14 ms where real machines show 24 to 30. With round trips of 30 ms it gave 57 and 35 for the two stages, as the machines had.

### What was compared

Each figure is p50 / p99 in ms. Which sources the consumers happen to pick moves a p99 by up to 10.

| | One site | Seven sites, 30 ms apart | Four sites: central leader | Outer leader | Farthest leader |
|---|---|---|---|---|---|
| One height at a time | 14.4 / 17.3 | 127 / 151 | 138 / 183 | 141 / 183 | 166 / 212 |
| Reports every 4 ms, in place of 20 | 14.4 / 17.3 | 127 / 151 | 136 / 172 | 142 / 185 | 163 / 209 |
| The WRITE as the report, on f+1 reports (`005e539`) | 13.9 / 16.8 | 126 / 150 | 125 / 169 | 125 / 168 | 153 / 199 |
| The same on the leader's report alone | 13.5 / 16.4 | 112 / 141 | 113 / 161 | 117 / 162 | 144 / 192 |
| Two heights, the second as soon as the pace allows | 14.5 / 17.3 | 115 / 132 | 125 / 158 | 135 / 164 | 144 / 185 |
| **Two heights, one message delay apart** | 14.4 / 17.3 | 114 / 130 | 125 / 149 | 135 / 170 | 143 / 178 |

With two heights, a central leader makes 37 blocks a second in place of 19, and reads 810 frames in place of 600. On one site it makes 225 and reads 4,300, with or without the change.
A relay that reaches only three members changed no other member's figures, in the first row or the last.

### Cheap wins that were not there

- **Fresher reports.** I expected 5 to 10 ms, since a report waits up to 20 ms for a vote to ride with. It gave under 2, for three times the frames: the report that completes a quorum
  is the farthest one, and that comes with the ACCEPT on which the leader proposes.
- **Nearer sources.** A consumer already passes over those that answer 30 ms late. With 10 ms or none, the medians moved by up to 7 ms either way.
- **Relays' pacing.** My first runs showed 21 to 30 ms in producers' buffers. The benchmark had moved its machines apart after the start, so relays took the distance for a queue. It was gone once they started apart.
- **The leader's place** is worth 28 ms with one height and 18 with two. A leader could resign for a better placed one, but liars could then force it out by answering its pings late. The manual says which member to list first.

### Why the WRITE is not the report

It has the best medians and takes 20 lines. The leader orders what fewer than 2f+1 have reported, and a broker WRITEs only once it holds the rest. But a vote then waits for a payload.

A relay gave three brokers one bundle, and four another under the same number. No block was decided in the next 10 s, under 15 leaders in turn; without the change the longest gap was 12 ms.
To mend that, a broker must fetch a second bundle for the number, and the leader must stop trusting that member. Each such trick would still hold up every stream and request for a round trip or more, and so would
three members whose links were each slow for a different relay. Today each delays only its own stream.

I looked for a form in which no vote waits. If a WRITE may say "not held", liars can split the votes so that neither answer has a quorum, and the round fails. If a later block may cancel the bundle, execution must wait for that block.
The next commit reverts it.

### Why only the WRITE goes ahead

| Form | Gain in the median, with a central leader | Cost |
|---|---|---|
| The leader sends the next block early, unsigned, and followers hold it | 2 ms on paper: the far pair's two hops are already 48 of a height's 52 ms | Nothing in safety |
| The WRITE goes one height ahead | 13 ms, and 34 at p99 | Below |
| ACCEPTs go ahead too, to any depth | 24 ms on paper | 2f+1 ACCEPTs no longer show that the blocks below can be proved. Catching up and recovery rest on that |

The middle form is safe for one reason. In a height's first round, a locked block is the only one of that term that can be decided. So a WRITE on top of it either has the right parent, or belongs to a term that its height never has.
No vote changes its form, locks form no chain, and a rejoin waits for no more heights. The outer leader gains least, because its far voters may not ACCEPT until they have decided, which they do last.

I had thought that this would be all. Four other places took a vote at one height to prove the height below:

| Place | What would have gone wrong | Change |
|---|---|---|
| The vote log | A restart would drop the lock below the early WRITE, and damage to that WRITE would pass as harmless | The record says that it is ahead |
| The vote that peers show a starting broker | The early WRITE sorts last, and would hide later votes that an old disk lacks | Peers keep one of each sort |
| A recovery's plan | A liar could gather early WRITEs, and have the plan name a height that nobody can prove. I first doubted every lock, which broke two older tests | The block is marked, and only its lock is doubted |
| A recovery's wait | A marked broker may have forgotten an ACCEPT one height above the plan's | It waits again there, if the block below is of the old terms |

A fifth place showed in three of 39,127 seeds, as a cluster that never decided again. A leader's early WRITE was abandoned, and the block that took its parent's place replaced that leader's key.
At its next start it could not verify its own vote, took its log for damaged, and waited to rejoin. With one other broker faulty, nobody could order that. The core would have dropped the record
anyway, so a start now skips an early WRITE of a term that is over, before it checks the signature. Skipping every record with a bad signature was rejected, since one of the current term must still mark the log.

The second copy of the control state comes from a snapshot, so that validity is not written twice. It is made once a term, and never on one site.

At first the leader overlapped whenever its pings were slow. Queues slow them too, so overloaded brokers on one site made more blocks just when they could least afford them.
Offered twice what their cores could take, they carried 11.1 MiB/s in place of 12.1, as a mean of eight seeds. Each link's best ping with its sync was not enough, since a broker's own syncs wait for a core too.
The leader now goes by each link's quickest round trip alone, and carries 11.8. A route that grows longer without a new connection goes unnoticed, which costs only the overlap.
This gave up a gain that nobody had aimed at. Where links are full and cores are not, overlapping on queues kept 86 to 103% of the peak in three seeds of `TwiceTheLinks`. Without it they keep 73 to 85%, as before
two heights, and one seed loses 9 lanes. Overlapping on queues while timers are on time might get both, and is untried.

The change is about 280 lines, for a tenth of the median and a fifth of the p99. I kept it because nothing else that is safe brings the median near the goal.
It has not been measured on real machines here, and the simulated 125 to 135 ms leave no room for their costs.

### A second reading

Someone who wrote none of it went through liars, leader changes, restarts, old disks, changes of keys, checkpoints and recoveries, and found the argument sound. It found the fifth place too, and a sixth, with a test that failed first.

After a jump, trimming kept only the vote log's highest height, which could now be a WRITE ahead alone. If the checkpoint was then damaged, the broker came back at the height below without its lock,
and could vote twice there. The two highest heights now stay.

These doubts came to nothing:

- **The second control state might drift, or share memory with the first.** A build that compared the two after every block, and tried a fresh copy at least every eighth, passed 250 seeds.
- **A leader might multiply blocks.** A follower waits the same gap before each height's proposal, ahead or not. Timers for censorship still run on decided blocks alone.
- **A quorum of WRITEs on a parent that lost might pass for a lock,** which is not judged again. Its term is below the height's first, so `locks` refuses it.
- **A restarted peer files others' early WRITEs as ordinary votes,** so they can hide later votes of the height below. That peer has decided that height, and the peers that have not still show them.

The simulator caught `write-ahead-forgotten` at its third seed, but `write-ahead-unjudged` only at seed 1,220 (254 since the latencies were shifted), which is past the usual 600. It needs a lying leader across sites, and only five of the 600 had
one that replayed a request. `TestWhenABrokerWritesAhead` and `TestLyingLeadersThatOverlapHeightsAreReplaced` catch it at once.

Seed 846 failed for want of time after this change, and the simulated handler was then sped up past offset 15,000 (`6371e70`). That hid no slowness. The lane's owner took one event a call, and a call's mean is 2.6 ms, not
the 10 ms that the commit says. The lane moved at a steady 2.75 ms an event, and with the quicker handler 7,000 events took under 2.7 s. Shorter lanes are judged as before.

## Shortening a height on one site

### The problem

On 376 machines the median was 34 to 40 ms, and the p99 47 to 59 against a goal of 50. A height took the leader 9.6 ms, though the pace allowed 4. Waiting for a block and agreement were 18 ms of an event's path.

### Where the time went

Neither the loop nor any timer was the cause. The leader's loop was busy for 1.3 ms a height, and proposed the moment that it decided. A height was three syncs and three hops in series, each hop being the fourth quickest of six.

| Part, in ms | Measured, at the leader and the followers | How it divides |
|---|---|---|
| Agreement, from a follower's sight of the proposal | 5.9 | Two phases, each of a sync, a hop and two checks of signatures |
| The leader's sync and the proposal's hop | 3.7 more | A block was about 22 KB, by the leader's extra bytes out |
| The leader's wait for a block | 8.0 | Half a height, 4.8, and 3.2 for the fifth report to be synced, to find a vote and to arrive |
| A follower's wait | 12.1 | The same, and the 3.7 |

The runs did not record the vote log's sync by itself. I took it to be 1.3 to 1.5 ms, from a store's.

`BenchmarkDelivery` has a layout of slow virtual machines, with syncs and hops of 1.1 ms, jitter, and processors three times as slow as a server's. Those were my first guesses, and I left them.
They gave a height of 9.63 ms and a leader's wait of 7.6. Across four sites they gave 142 / 168, where machines had shown 142 / 172. The model charges nothing for an event's bytes, so it misses that smaller blocks execute sooner, and that more blocks cost the stores more.

### Options

Each figure is p50 / p99 in ms of simulated time, and then blocks a second. None has run on separate machines.

| | Slow machines | Quick machines | Four sites, slow machines |
|---|---|---|---|
| As before | 33.9 / 41.3, 105 | 18.8 / 22.8, 201 | 142 / 168, 34 |
| The next block as soon as the pace allows | 32.4 / 38.5, 197 | 18.8 / 22.5, 248 | |
| The next block at the leader's lock | 33.1 / 39.9, 148 | 18.7 / 22.4, 243 | |
| **Drafts** | 31.3 / 37.9, 129 | 17.4 / 20.9, 242 | 140 / 165, 35 |
| Drafts, and the next block as the pace allows | 31.0 / 36.9, 221 | 17.8 / 21.3, 248 | |
| Drafts, and the next block only at the lock, everywhere | 30.2 / 36.2, 195 | 17.8 / 21.3, 248 | 145 / 185, 29 |
| Drafts, and the next block at the lock, or across sites after one hop | 30.3 / 36.3, 195 | 17.6 / 21.1, 247 | 140 / 165, 35 |
| The same, with a report every millisecond | 29.4 / 35.4, 196 | | 138 / 175, 35 |
| The same, with no sync before a WRITE, which is unsafe | 28.2 / 34.1, 245 | | |

So I aimed at 10 ms, and the model shows 2.6 at the median and 3.4 at p99 for drafts, which were kept. Proposing at the lock was kept at first, and [then taken back](#proposing-at-the-lock-lost-on-real-processes). What is left of a height is three hops and two syncs.

- **A report every millisecond** took 6,100 frames a second at the leader in place of 2,600. On real machines [packets lengthened every hop](blocks.md#reports-ride-with-votes), which the model does not know.
- **A WRITE with no sync** could be made safe. Each synced ACCEPT would stand for an unknown WRITE at the next heights, and a broker that restarts would sit those rounds out. It changes what a vote log promises, and how an old disk is noticed, for 2 ms. It was not built.
- **Executing at the lock** would hide up to 2 ms, but the state machine cannot undo a block. It was not built.

### Drafts

[Sending the proposal before the leader's sync](#three-syncs-a-height) was rejected, since a leader could then sign two blocks across a crash. But followers need no signature to WRITE. Their link says who sent the block, and safety never rested on the leader.
So the block goes at once, unsigned, and the leader's signed WRITE follows its sync, without the block. Every vote is still synced before it is sent. Drafts start with the third rules, when every broker knows them.

Three things depended on the old order:

- **Evidence.** A follower's WRITE cited the leader's signature, which exposed a leader that signed two blocks. It now has none to cite. So a follower that sees a WRITE for another block passes the leader's WRITE to that voter, once a round.
  My first test of this failed, because the brokers that held the other signature had locked, and no longer read WRITEs. They now read the leader's.
- **A leader with a stuck disk** went on leading by drafts alone, with a longest stall of 11 ms, and would have until 16 MiB were unsynced. An old test caught that. A draft now goes only as its own sync begins.
- **A leader's own proposal was its only possible parent.** One that forgets a draft in a crash may propose again, and go ahead on that, while the draft is decided. Its WRITE may then be of an invalid block, which no quorum lacks an honest follower to refuse.
  But it applied that block to its second control state, which panicked if the draft had changed the configuration. It now checks an unlocked parent first. I found this by reading, and the test panics without the check.

On paper I also tried a follower that syncs its WRITE early and sends it only with the signed proposal. That keeps the citation, but the WRITE would then wait behind the sync of the decision below it.

### One rule for the pace

I expected the next block to be best as soon as the pace allowed. But its WRITE then queues behind the last block's ACCEPT at the followers' disks, and agreement takes 7.6 ms in place of 7.0. At the lock, the leader also has the reports that came with the WRITEs.
Across sites the lock is too late, so the timer of one hop stays. I found no single rule that served both.

Overlap on one site needs no test for stores, only for spare processors. These are means of six seeds of the overload benchmark:

| | `TwiceTheLinks`: share of the peak; lanes lost | `TwiceTheCores`: seconds to drain |
|---|---|---|
| As before | 0.84; 17 | 12.1 |
| **Drafts** | 0.93; 0 | 12.1 |
| Drafts, and overlap at the lock always | 0.89; 0 | 12.5 |
| Drafts, and overlap at the lock while timers are on time | 0.89; 0 | 12.0 |

The shares vary from 0.73 to 1.04 between seeds, so only the lost lanes clearly differ.

### Proposing at the lock lost on real processes

Commit `8aeb671` has that variant. No separate machines could be had, so I ran [the small shape with stores](measurement.md#the-third-release-with-stores) on one machine, only to see that nothing had got worse. It had: the p99 was 62, 63 and 63, against 51, 48 and 49 for `ab363bc`.

I first blamed the slower growth of segments, since the longest stall had nearly doubled too. One short run of each of eleven builds showed the waits for cores growing just after `8110d21`, but by too little to be sure. These variants then ran in turn, for 18 s each, on a host that was busy at times:

| Build | p50 | p99 |
|---|---|---|
| `ab363bc` | 35.8, 34.6 | 60, 56 |
| `8110d21`, with drafts | 34.6 | 59 |
| Proposing at the lock | 38.4, 37.4, 42.9 | 71, 72, 80 |
| **Without it** | 34.9, 32.0, 31.4 | 60, 62, 61 |
| Without it, and with segments that grow at once | 34.2, 31.7, 32.6 | 60, 56, 56 |

The host was busier in the third row's runs than in two of the fourth's, but the first two rows shared its spells. On a quiet host, the build without it was then level with `ab363bc`.

The rule took punctual timers for spare processors. But more blocks cost every store and worker more, and the model charges nothing for that. Separate machines might still gain the model's 1.6 ms. I chose the measured loss over the modelled gain, and it is one rule fewer.

Segments that grow at once may be worth another 4 ms. I left that, because it brings back a store that holds twice its retention. Beside liars the p99 is still 5 ms above `ab363bc`'s, and I have not found why.

### Smaller things

- **Reports sent just before a vote.** Where a height nearly fills the pace, the report fell due moments before a vote that carried another. It now waits for the ACCEPT. The leader of quick machines reads 3,200 frames a second in place of 4,600, with the same latency.
- **The vote log read before it wrote.** A buffered write that ends inside a page that is not cached reads that page first. A thousand appends to new files read 2.8 MB. With whole pages they read nothing, and the median append took 0.28 ms in place of 0.33, as the middle of five noisy pairs. Files that are used again are mostly cached, so this matters after a start and where memory is short.
- **A quicker cluster made a test's burst sharper,** and `TestExtractsAreMadeWhileStoresAreWipedRolledBackAndDrained` failed on all of 24 seeds, for [an empty segment of twice the retention](stores.md). Segments of bundles now grow only once four times their size is in use, and all 24 pass.
  The same rule for the vote log would keep its files small, since it keeps little.

### What a reader of these changes found

Someone who wrote none of it went through crashes, old disks, liars and members of the last release, and found no way to vote twice or to forget a vote. These showed, each with a test that failed first:

- **A hasty leader could put reports off.** Each proposal starts their schedule again, and nothing is due from a leader until it has been reported. With a proposal every 5 ms, followers reported only with their beats.
  Bundles waited 56 ms, and nobody complained. A report now goes at once when a whole block has gone by without one, and they wait 7 ms.
- **Any peer's block was free once a height,** which was meant for the leader's. A follower had 201 MiB read in two seconds that way, and now 78.
- **Half of a vote log's largest file was not always whole pages.** On a small, full disk, making that file failed with an error that stops the broker.
- **A liar's WRITE for another block made every follower pass the leader's WRITE to all,** once a height. Only that WRITE's voter can hold the other signature, so it now goes to that voter alone.
- **A peer paid for a block by its size, and for no commit's vouchers.** It had 30,000 signatures checked where its allowance was 15,000. It now pays for each that the broker did not remember.
  To charge for all in a block would be simpler, but honest peers repeat a locked block in each CHANGE.

### The ceiling

At 1.0 and 1.5 million events/s the loop of agreement was 12% busy, that of execution 29 and 39%, and the intake's 54 and 84%. So neither of the first two sets the ceiling.
