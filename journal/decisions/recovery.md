# Bringing back brokers that are behind or have lost their disks

A broker that is far behind takes a checkpoint on the word of f+1 peers, and first copies any chapter that might otherwise be left with one honest copy.

[Eras](eras.md) have replaced the procedure that the rest of this file describes, from its third section on. With [more than f disks lost](#more-than-f-lost-disks), the admins of 2f+1 members sign a plan, which stays outside blocks. Marked brokers then wait for the lock of every whole one, and no id or epoch is used again. The first design had neither of those last two rules, and the sections show how its faults were found.

## Which checkpoint a lagging broker may believe

### The problem

The design had a lagging broker take the latest *stable* checkpoint: one whose hash 2f+1 brokers have signed. Take seven brokers, of which two
hostile ones fall silent and one honest one is far behind. The four that are left cannot decide a block without it, and can give it only four
signatures. Nothing ever moves again, with no more than f faults.

### Options

1. **2f+1 signatures, asked for when needed.** Stuck, as above.
2. **Every broker stores the 2f+1 signatures of its stable checkpoint.** Then one honest peer is enough. But the liars can withhold theirs from
   the moment the fifth broker lags, and peers serve pulls only for recent chapters, so the stable checkpoint can be too old to go on from.
3. **f+1 signatures.** One is honest, and execution is deterministic, so that is safe. Chosen, with two additions.

**Old keys.** An empty broker knows only the cluster file. One replaced key and f hostile members make f+1 signatures under it. So it waits until
2f peers have answered, and any honest one among them proves the change first. Forging now takes 2f keys.

**Chapters that nobody wrote.** A full broker leaves out a chapter of which it stored nothing. If it were the one honest signer, every broker that
could have built that chapter might jump over it. Among 2f+1 that executed a block, one honest one holds its bundle, so under the first design this
could not happen. I saw it only when writing the docs. A broker that lacks a chapter now offers only stable checkpoints.

Deleting history still needs 2f+1 equal hashes, which travel in reports. That also stops a broker whose state has diverged in a way that no root shows.

### When to jump

At first a broker took a checkpoint only when peers no longer had a block or bundle. In the wipe scenario at 50,000 events/s, it pulled and executed
old bundles for 12 s, until it met one that was gone; the checkpoint then took under a second. (The machine's load average was near 250.) Now it
jumps at once if its disk is empty, or when it has not reached its peers' checkpoint in 2 s.

My first version read "empty" from the must-rejoin mark each time. In a simulated test the rejoin was ordered first and cleared the mark, and the
broker sat out the 2 s.

After both changes, at 50,000 events/s with a checkpoint about every 2 s and 800 MiB kept. The machine was saturated in every run (load average 70
to 110, and a p99 of seconds even before the wipe), so these are poor figures, and say nothing of what refilling costs live latency:

| Scenario | Voting and serving after | Whole after |
|---|---|---|
| `faults/wipe.toml` | 3.6 s | 13.6 s |
| `liars/repairs.toml`, first run, at 5 blocks a second | 11.8 s | 20.2 s |
| `liars/repairs.toml`, second run, at 9 blocks a second | 3.4 s | 16.3 s |

"Whole" there owes as much to retention passing the gap as to filling.

### Checkpoints that turn over

Brokers write the same checkpoint at different moments, so each offers its newest three, and a peer keeps the one being sent in memory until its
last piece. All pieces come from one peer, since only the whole can be checked and a bad one must have an owner.

### A hash that leaves something out

A bundle's hash does not cover its relay's signature. A liar could fill a gap with the right hash and a bad signature, and the repaired broker would
later look like a forger to whoever pulled from it. So repair checks signatures as intake does, and `forge-repairs` tells that lie.

### A pause of 8 s

Filling once stood still for 8 s after two peers were killed, and no log was kept. In simulation, losing two peers in mid-fill does not
do that: the fill took 0.2 s with or without the kills, and at most 2.15 s when they froze or lost power, even beside two that stall.
But 8 s is the longest pause between tries at a gap that no peer could fill, and nothing cut it short when a peer came back. A test
of that failed. A new connection or checkpoint now ends the pause. That this was the pause seen is likely, not shown.

## A jump must not forget what cannot be had again

### The problem

A broker may jump to a checkpoint that f+1 peers offer. One of those is honest, which proves the checkpoint, and says nothing of how many copies its
chapters have. In a test with four brokers, two jumped on the word of the other two. One bit then flipped in the honest one's chapters, the fourth fell
silent, and an acknowledged event could not be read, though three honest disks held its bytes.

Two more tests failed on the bundles that a jump passes over. After a restart, their segments were freed while a mended chapter pointed into them. And under
load they were never freed: the broker held 65 MiB where its peer held 36, since they went only at a moment with no gap at all.

### Options for the chapters

1. **Want 2f+1 offers.** That strands a broker which the others need for their quorum ([another section](#which-checkpoint-a-lagging-broker-may-believe)).
2. **Keep the skipped blocks, and execute them again if no peer has the chapter.** It needs the older checkpoint, a second machine and pulls of old bundles, all on a
   path that would almost never run. The vote log could not be trimmed meanwhile, so its reserve would have no known size. Not built.
3. **Copy every skipped chapter before jumping.** An empty broker would fetch the index of all history before it could vote. Not built.
4. **Copy only those that may have too few copies.** Each offer names a settled height, and the broker goes by the (f+1)-th highest. It prefers a checkpoint at or
   below that, and then copies nothing. Chosen.

My first version took *stable* for settled. But a full broker writes a checkpoint without its chapter, and so helps to make it stable. With f liars, f full brokers
and f that lag, there was again one honest copy. A test showed it, and a report now says whether its broker lacks chapters.

### Skipped bundles

Each jump now lists the loose bundles that it passed, and they go once no gap is left at or below its height. A start keeps every segment with a loose bundle up to the
height of the highest chapter. That can hold a segment for longer than it need be, and is one line. Recording each adoption on disk would have been exact, and a new format.

### What reading found next

| Fault | Seen as |
|---|---|
| A jump waited behind a checkpoint for whose chapter there was no room, and only a jump could raise the floor | 41 MiB held of 50 MB, with 2 MiB of retention; now 11 |
| A broker that only jumps seldom sees a peer report the same checkpoint, so nothing was stable for it | 45 MiB against 24, in an earlier form of that test |
| A checkpoint was asked only of the quickest f+1 holders | Two liars and one damaged copy failed the attempt |
| A restart forgot known damage, and resumed the scrub past it | The broker said that it lacked nothing |

For the third I first tried the holders that had answered meanwhile. Liars can fail sooner than a distant peer answers, so it now asks every peer.

### Teaching the simulator

It never found these, because its sound brokers hardly ever jumped while holding bundles, and a refill mends most losses before the end of a run. So the new checks run
during the storm. Seeds caught, of those aimed at jumps:

| Bug put back | First try | In the end | What it took |
|---|---|---|---|
| No copy before a jump | 1 of 40 | 5 of 50 | Chapters that cannot be fetched for a while |
| A restart frees adopted bundles | 0 of 40 | 4 of 50 | A kill just as a refill ends, and asking the broker every 40 ms, since it can refill between two looks at 500 ms |
| Any gap holds skipped bundles | 0 of 40 | 8 of 50 | Retention longer than the time between jumps, and 24 s of trouble |
| Old damage to votes forces a rejoin | 9 of 40 | | |

Such a seed cost about 1 s on a busy machine, so one in ten is of this kind.

## More than f lost disks

Three empty disks of seven stopped the cluster for good. Marked brokers are right not to vote, so the way back had to be a decision of the members, and one that cannot be misused.

### What the statement must say

My first sketch named only a height, above which marked brokers may vote. Going through it as a liar would showed four holes, and each now has a test that fails without its fix.

| Hole | Fix | Without it |
|---|---|---|
| The lost brokers decided and acknowledged a block, and the whole ones only locked it. Marked brokers show no lock, so a quorum of CHANGEs can miss it | The statement carries the latest lock, and all adopt it | A fork in the test, and at seed 224 of the simulator |
| Marked brokers vote again in rounds that they have forgotten | They skip 2²⁰ terms, by ordinary complaints | The simulator fails at seed 50 |
| Blocks that were given up still prove themselves | Earlier terms are ignored | A broker went on from block 51 to block 60 of the old history |
| A broker that missed the plan crosses that height later | Peers show it the votes of the first new block | A fork at height 53 |

I weighed, and did not build, two other ways:

- **Ordering the statement in a block.** That changes what a valid block is, and a stopped cluster cannot vote for new rules. Keeping recovery outside blocks made it work for clusters of the first rules with no branch.
- **Storing the statement, so that it survives a restart.** A stored statement can be restored from a backup along with an old vote log, which is the very fault. It names the nonces of the brokers' present runs instead, and
  lives in memory. The price is a new plan if brokers restart before it is applied.

The votes of the first new block were in memory too at first. [They are now on disk](#what-a-recovery-plan-missed).

### Checkpoints with too few holders

An empty disk needs f+1 offers of one checkpoint, and with three of four disks lost there is one. I did not want admins to vouch for a hash that nobody can check. They need not: the last blocks hold 2f+1 signed
reports, each with its broker's latest checkpoint, so the lost brokers' word survives. The export uses the same reports, which is why one whole folder can prove its own events.

### What it cannot do

If every copy of an ordered bundle is lost, its block cannot be executed. Skipping it would change execution, and cutting the history before it would mean rolling back whole brokers. The plan says when no broker has executed the last block, and the export is the way out.

### Measured

Seven real brokers took 60,000 events from one producer, and lost three disks after about 20,000. I ran that with the three wiped, with them restored from marked backups, with a fourth broker down as well, and on a cluster founded by the released build.
Each time `recover apply` returned in 0.08 to 0.12 s, the producer finished without a restart, every acknowledged event was at its offset, and the export of three folders matched `consume --json` line for line.

The simulator passed with the lock left out, at first. Wiping disks at a random moment, or just after a decision, almost never leaves a block known only to the lost ones. It now withholds ACCEPTs from the survivors first.

## What a recovery plan missed

A second reading of the recovery code found these. Each has a test that was seen to fail first.

| Fault | Shown by | Fix |
|---|---|---|
| A broker that has jumped to a checkpoint has no votes for that block, so the plan took a lower height and dropped the broker's lock | A plan for height 10, where a lock at 12 was shown | A lock proves the height below it |
| In a second recovery, given-up blocks beat a lock of the new history | A plan for height 50 of the old history, not 10 | Locks count for the latest term too |
| The author chose the challenge, so equal challenges proved nothing about time | Accounts from before a loss made a plan | The challenge is the nonces of all the runs, which costs a second round of calls |
| Once the others had restarted, a liar could lead an empty broker into the old history | A fork at height 58 | The votes of the first new block go in a file |
| The export took a given-up folder's checkpoint because it was higher | It printed 201 events where 2 stood, and no doubt | A later term at a lower height rules a checkpoint out |
| The plan named one checkpoint | See below | It names all that are proved |

### The checkpoint that was there all along

Seed 294 of the simulator at f44e10e never made progress after a recovery. The guess was that retention had removed the bundles that the other brokers needed. Printing the plan showed why they could not jump over them:
it named no checkpoint. The survivor had restarted, and so offered only its newest, of height 47, which no report in a block named yet. Three brokers had signed for the one of height 42.
A test with those steps failed on the tree of the day too.

An account now lists every checkpoint on the disk, each with a block whose reports name it. Bare reports would be smaller, but a liar could then bring back a checkpoint of a history that an earlier recovery gave up: only a block shows its term.
No signature covers a checkpoint's size, and its only holder may withhold it, so brokers try all in turn, smallest first.
With the account cut down to the newest checkpoint again, the simulator failed at seed 314. After the later fixes it passed 10,000 seeds, probably because brokers now keep the last proven checkpoint too. Only its own test guards it.

### Wrong guesses, and what is left

I meant to catch a broker in the old history by comparing each block with the hash of the one before. Blocks hold no such hash, and adding one would not help under the first rules.

An account is no promise: a broker may still lock a block after giving one. To have it stop voting would let any one admin halt the cluster. To have marked brokers wait for every whole one would let one liar block every plan. I built neither at first, which was [wrong](#an-account-is-no-promise).

Going back to the last block that can be executed, when every copy of a bundle is lost, would mean cutting the vote logs of whole brokers. It was [built later, and undone](../bugs/recovery/lost-bundle.md). A test now shows that the plan sees this case, and that the export gives all the events before it.

### A block that only a liar held

After 108,588 clean seeds, 29,544 new ones had two failures. In seed 556598 at `5a3a4f5`, only a liar had seen a block decided. It showed the block to the plan's author and to no broker,
so every plan waited for it. The statement now carries that decision, which brokers take as they would from a peer. Planning from the block before it would have given up
a block that an honest broker might hold. A liar that alone holds two blocks in a row can still stall a plan in which it is heard; no seed has shown that.

Seed 505184 was the simulator's own fault. Its admins proposed an upgrade every second through an outage, lost the answers, and never approved the copies that filled every member's limit.

### Each danger, and what prevents it

| Danger | What prevents it |
|---|---|
| A broker lies in its account | A plan believes a block or a lock only with 2f+1 votes, a checkpoint only with f+1 signatures, and a change of keys only with its approvals |
| The author leaves out the proof of a change of keys | Each account signs the version of the last change, and a plan that does not prove it is refused |
| A liar adds the proof of a change that is not yet in force | Votes for a block from before the change count under the former keys. The plan names any broker whose lock it cannot check |
| The author uses accounts from before the loss | Every account repeats the nonces of all the runs in the plan, so it was given after they began |
| A liar shows the plan's author a block, and withholds it from brokers | The plan carries its highest block with the votes for it |
| A liar shows WRITEs that were cast ahead of an undecided block | A lock on a block that is marked as ahead proves the height below it only if f+1 have signed for a checkpoint there |
| A liar offers a checkpoint and withholds it | The plan names every checkpoint that f+1 have signed for, and brokers try them in turn |
| Too few brokers can execute, and the others restart or are slow to fetch | A broker keeps the last checkpoint that f+1 reports in a block name, and all after it, while it has room. One that is held up before a recovery takes that checkpoint from any peer |
| A marked broker votes twice | Votes go on 2²⁰ terms past the last proven one, and no lower than 2²⁰ times the plan's Unix time, where it cannot have voted |
| A signed plan is used again after another loss | It names a nonce of each broker's present run, and a broker keeps its mark until its rejoin is ordered |
| An earlier plan is replayed while a broker catches up for a later one | It keeps the one with the later term, and refuses the other |
| A second signed plan names the history that the first gave up | A broker that has locked a block of the new history [takes none of the old one's blocks or checkpoints](#two-signed-plans) |
| The cluster has moved on since the plan | A broker refuses it once it or f+1 peers are past the plan's block |
| Liars show a later block afterwards | Brokers that took the plan ignore decisions of earlier terms, and so does every broker that is past the first new block |
| Late votes complete a block that the plan lacks | A broker that took the plan takes that block after all once 2f peers are past it, or a later plan is, unless it has locked another or is shown the votes for one |
| A broker missed the recovery, and holds or is given such a block | Brokers keep, and show every peer, the votes for the first block after a recovery, and the later term wins |

## Recoveries that stalled

Seven of 39,367 simulator seeds at 1e2985c made no progress after the loss of all disks but f+1, and so did seed 111346 at 0edfdbf. There were two causes. No seed asked for more than the manual promises.

### A block that was decided while a plan was on its way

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

### Too few brokers that could execute

Seeds 200658, 221791, 221795 and 111346. One survivor was far behind in execution, so fewer than f+1 had a recent checkpoint. The others could fetch the blocks and so voted, but the bundles that they needed next were on no disk that would give them.
Only a plan lets a broker take a checkpoint from one holder. In 200658 and 221795 a power loss made all forget the plan. In 221791 the holder went on executing, and removed every useful checkpoint that the plan named within two seconds. Blocks kept coming, so no new plan was possible.

To store the plan would have cured only the first two. To store 2f+1 signatures with the stable checkpoint would bring back the danger of one from a given-up history. But a broker that orders has the decided blocks, whose reports prove checkpoints, and reads them again at each start.
So it takes the last one that f+1 reports in a block name, and every broker keeps that one and the chapters after it while it has room. This is allowed only for execution that is held up before a recovery: otherwise brokers could jump over chapters that too few have copied.

### Measuring it

A scratch build that put a disaster in most seeds found neither cause in 2,000 seeds. It had to be made harsher: a survivor kept down before the loss, a power loss just after the plan, and votes held back until a second plan is made.
That build failed 15 of 1,000 seeds before the changes. With all but the change to `recover plan` it failed seed 817, which is how I found that one.

## An account is no promise

At 9d8c7ae, two liars and one lost disk forked the log in a recovery whose plan said that nothing was lost. The whole brokers went on voting in the old term after they had given their accounts.
The liars showed them a WRITE that they had held back, collected the ACCEPTs, and so had a decision that the plan knew nothing of. The manual had named late votes as a danger, but blamed them on broken links. The test that shows the fork cuts no link.

| Option | Result |
|---|---|
| A broker stops voting when it gives an account | Not built. Any one admin could halt a healthy cluster |
| A second round of calls and signatures, in which brokers promise | Not built. Admins would sign twice, and the promise would need a record of its own on disk |
| Marked brokers wait for 2f+1 CHANGEs, as a leader does | Unsafe on paper: the one honest, whole voter for the block may be among those left over |
| Marked brokers wait for the CHANGE of every whole broker, and take the latest lock | Chosen. A CHANGE already says "I have left, and this is my lock", is signed, and is synced first. It only had to go to everyone |

I had turned the last one down before, because one liar can then block every plan. That is true, and `recover plan --without` answers it. Leaving out a liar costs nothing, since it was counted against the 2f already.

I first meant the wait to end with the plan's height. But a marked broker can be carried past that height by a late decision, and the next height is safe only if the plan's height was right. So the wait lasts until the CHANGEs
come at some height, or the broker's rejoin is ordered. [The argument below](#why-it-is-safe) then needs nothing from the accounts but who is whole.

Two tests had brokers that are whole in the plan send no CHANGE at all, and expected progress. That is now a stop, by design. In both, the CHANGE now arrives, and all else is still withheld.

The simulator had never found the fork, since its liars forgot their votes with their disks. They now keep the WRITEs that the survivors missed, and show them once a plan is made.
With a disaster forced into nearly every seed and the wait taken out, 6 of 150 seeds forked. With the wait, none of 2,500 did; 883 of them showed late votes, and 441 liars had to be left out.

### A proof that hid a lock

No signature covered the proofs of changed keys in an answer, and locks were checked only under the latest keys. So adding a proof early, or leaving one out, dropped a lock in silence.
Each account now signs the version of the last change, and a lock for a block from before the latest change counts under the former keys.

I did not refuse a plan that holds a lock which cannot be checked, as I first meant to. Any liar could then spoil every plan with a few bytes, and since marked brokers now get the locks from their holders,
a lock that the plan lacks is not lost. The plan names that broker instead.

### Two signed plans

Admins who leave out a liar have signed two plans for the same runs. If the liar alone held the old history, the plan with it names a higher block, and checkpoints that prove themselves.
Any admin could hand that one out after the other had taken effect. Brokers then jumped from the first blocks of the new history to block 2,071 of the old one.

| Option | Result |
|---|---|
| Refuse a plan once a later one is taken, or once a block of a later recovery stands at or below its height | Chosen, and not enough. A plan that comes just before the first new block is taken rightly |
| Withdraw the plan's checkpoints when that block comes | Built first, and dropped. A download that has begun goes on, and its only holder chooses when it ends |
| Compare the checkpoint's term with the broker's own just before installing it | Chosen. It covers every way in which a checkpoint can come |

That left the first new block open. One broker saw it decided, and the two others that had voted for it took the later plan's checkpoint and went on to block 2,243 of the old history.
I had thought this outside the promise, since the first plan had given up blocks. But the block that it loses was decided after the recovery.

| Option | Result |
|---|---|
| A broker that has acted on a plan takes no checkpoint of earlier terms | Not built. A second plan could then never fetch from a holder that came back, and a broker that alone took a plan could not catch up |
| It takes none once it has locked a block in the new terms, or has been shown the votes for one | Chosen. A decided block has f+1 honest lockers, so the old history gets no quorum. |

I thought that single blocks already had this rule. It held only in a broker that remembered the plan, and one that had restarted, or had followed its peers into the new terms, took the old blocks over its own lock. The lock alone now decides.

The check runs on agreement's loop, and a broker that passes it takes no votes of a later recovery until it has jumped, or it could lock a block while the checkpoint is being written.

Brokers without the lock may still jump, and are then like any that was left out. Those did not always stop, as the manual said: they compared the first new block with their own, which a jump or a trimmed vote log leaves them without.
Now one that is at or past it in the old terms [stops too](../bugs/recovery/given-up-chapters-stay.md).
If some jump and some have the lock, neither side may be a quorum. Those that jumped then refuse the next plan, until their folders are moved aside. A test shows that.

A second reader found six more holes, and each has a test that failed first.

| Hole | Fix |
|---|---|
| A restarted broker dated its recovery from the end of its vote log, and so took a given-up checkpoint below that. During the replay it took any | It follows the terms from its own checkpoint on, and judges no other until the replay is over |
| A broker knew only where its last recovery began. Execution that was held up across two could take a checkpoint of another history | It remembers each, and a checkpoint below its last block must be of the same one |
| Only a broker that held the plan stopped voting while it wrote a checkpoint. One without it helped to decide the first new block | The rule needs no plan |
| A broker far behind took a given-up checkpoint from f liars and one honest holder, and then stopped on votes that it had been shown before | It tries those votes on the checkpoint first |
| Liars showed new votes for a block that honest brokers held only with old votes. The broker then refused that block for good, and the cluster stopped | It takes the block with the votes that it was shown |
| Two plans from one round of accounts share a term, and marked brokers did not wait at the second one's height | They wait at each height that a plan names |

One stall is left. If a single broker locks a new block, and the rest restart and take the given-up blocks from their holders, that broker stays behind. Plans that hear it then name its height, and the rest refuse them.
It cannot give up its lock, since it cannot tell that the block was never decided. A plan now [leaves it out by itself](../bugs/recovery/newest-file-plan.md).

## Clients that outlive a loss

A recovery that gave up blocks took the counters back with them. Two workers owned one lane in one epoch, and a reader waited in silence past the lane's new end, and then took honest brokers for liars.

### Ids and epochs

Nobody knows how far the lost blocks counted, so the new numbers cannot follow from the old.

| Option | Result |
|---|---|
| Add a large constant | Not built. A second recovery that loses the first one's blocks would land on the same numbers |
| Number from the clock | Not built. Block time can step back |
| Number from the term | Chosen. Each recovery is 2²⁰ terms past the last, and every block names its term, so execution can see it with no new kind of block |

New numbers are not enough. A session from before the loss may have been told of a later assignment, and would ignore the older one for ever. So the first new block ends all sessions, even when nothing was lost, which execution cannot know.
That changes execution, so it belongs to version 3 of the rules.

Under the second rules, stream ids are still used again. A broker knows a bundle on its disk only by stream, number and hash, so it would report a lost stream's bundle for the new stream of that id.
That takes a backup whose bundles are newer than its votes. I spliced such backups for seven brokers in the simulator, and timed a producer's first appends after the recovery:

| Spliced backups | 0 or 2 | 3 or 4 | 5 or 7 |
|---|---|---|---|
| Second rules | 32 ms | 30 s, until the stream closes as idle | 2.7 s |
| Third rules | 32 ms | 32 ms | 32 ms |

No event was lost or doubled, since a hostile relay can send the same bundles. So I left it, where checking the key would have meant reading every such bundle before reporting it.

### Telling the client

| Option | Result |
|---|---|
| Stop when f+1 brokers contradict the verified running hash | Kept as a last resort, since it works under every version. It fires only once the lane has grown back, and a worker's new session has no such hash |
| Stop every client at every recovery | Not built. Most recoveries lose nothing |
| Brokers name each recovery's first height, and a consumer compares it with the height that f+1 had shown it | Chosen. It may stop a consumer whose own lanes lost nothing |

Taking the highest height that any source claimed would let one liar stop every consumer at a recovery that lost nothing.

### What the simulator added

I thought that only consumers needed this. The first three seeds that put every broker back on a backup all hung for their full two minutes. A producer that has been acknowledged lost batches never sends them again, so all its later ones are skipped for ever.
Each batch already says how many its producer has had acknowledged, so execution can see that, and now ends the session. A relay that has let go of lost bundles is stuck in the same way until its stream has been idle for 30 s, so a recovery closes the streams too.

The audit of real processes required each epoch to be the last plus one, and so failed at its first recovery. It now requires a jump at each lane's first grant after a recovery, and allows none elsewhere.

### The term alone was a constant too

A second reading found that numbering from the term had the very flaw of adding a constant. A plan's term was the last proven one plus 2²⁰, so a second recovery from the same backups named the same term.
With a second loss added to the simulator's seeds, all three that the tests run hung: no consumer saw a later recovery, and the producer was skipped for ever. Marked brokers also voted again in terms that they had used.

| Option | Result |
|---|---|
| Number from the first new block's time | Not built. A hostile leader can build that block from the lost history's reports, and votes would still share terms |
| Date the term by the middle of the clocks in the accounts, 2²⁰ terms a second, and number from the term itself | Chosen. Accounts are fresh, and liars cannot move the middle past an honest clock. The proven term plus 2²⁰ is still the least |

The price is that a recovery made while most clocks were far ahead leaves later ones only 2²⁰ ids of room each, until the calendar catches up, and one from earlier backups [gets a lower term](../bugs/recovery/plan-from-the-future.md). So admins sign no plan that is ahead of their own clocks.

Three smaller holes closed with it. One source that understated its height hid the loss of the last blocks, which is the commonest loss, so a recovery now names the latest kept time, and a consumer compares its last verified event with that.
A consumer did not notice that the recovery it had followed was itself given up. And a producer whose session was opened in a lost block was told that it was fenced.

## Why it is safe

Call a broker *sound* if it is honest, is whole in the plan, and keeps its disk. If all the others number at most 2f, and at most f are hostile, the new history keeps every block that the old terms decide, before the plan or after it:

1. A decided block has ACCEPTs from 2f+1 brokers, so one of them is sound.
2. A CHANGE in the new terms names its sender's lock. It is on disk before it is sent, and its sender never votes in an earlier term of that height again.
3. A marked broker casts no vote until every whole broker has sent it such a CHANGE, for the height that it is deciding. It takes the latest of their locks for its own.
4. If the block is of that height, the sound voter accepted it before its CHANGE. So the marked broker now holds that lock or a later one, as if it had forgotten nothing, and [the usual argument](../../docs/protocol.md#changing-the-leader) keeps the block.
5. At the next height, a sound broker may have [cast a WRITE ahead](agreement.md#two-heights-in-flight-across-sites-only), which counts only above a block of the old terms. So if such a block is decided, the marked broker waits there for the CHANGEs again. If one names a lock of the old terms, it goes on waiting for a new plan.
6. At greater heights, no sound broker had voted when the disks were lost. So no block was locked there, and the marked broker has forgotten no ACCEPT.

A sound broker that has decided the block sends no CHANGE for its height. The marked brokers then wait, and a new plan starts above it.

A plan believes a block or a lock only with 2f+1 votes, and a checkpoint only with f+1 signatures. It names a nonce of each broker's present run, so it cannot be used again.
The code is in `internal/protocol/recovery`, and [an earlier section](#each-danger-and-what-prevents-it) lists each attack on a plan with what prevents it.
