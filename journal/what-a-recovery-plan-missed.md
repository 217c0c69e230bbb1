# What a recovery plan missed

A second reading of the recovery code found these. Each has a test that was seen to fail first.

| Fault | Shown by | Fix |
|---|---|---|
| A broker that has jumped to a checkpoint has no votes for that block, so the plan took a lower height and dropped the broker's lock | A plan for height 10, where a lock at 12 was shown | A lock proves the height below it |
| In a second recovery, given-up blocks beat a lock of the new history | A plan for height 50 of the old history, not 10 | Locks count for the latest term too |
| The author chose the challenge, so equal challenges proved nothing about time | Accounts from before a loss made a plan | The challenge is the nonces of all the runs, which costs a second round of calls |
| Once the others had restarted, a liar could lead an empty broker into the old history | A fork at height 58 | The votes of the first new block go in a file |
| The export took a given-up folder's checkpoint because it was higher | It printed 201 events where 2 stood, and no doubt | A later term at a lower height rules a checkpoint out |
| The plan named one checkpoint | See below | It names all that are proved |

## The checkpoint that was there all along

Seed 294 of the simulator at f44e10e never made progress after a recovery. The guess was that retention had removed the bundles that the other brokers needed. Printing the plan showed why they could not jump over them:
it named no checkpoint. The survivor had restarted, and so offered only its newest, of height 47, which no report in a block named yet. Three brokers had signed for the one of height 42.
A test with those steps failed on the tree of the day too.

An account now lists every checkpoint on the disk, each with a block whose reports name it. Bare reports would be smaller, but a liar could then bring back a checkpoint of a history that an earlier recovery gave up: only a block shows its term.
No signature covers a checkpoint's size, and its only holder may withhold it, so brokers try all in turn, smallest first.
With the account cut down to the newest checkpoint again, the simulator failed at seed 314. After the later fixes it passed 10,000 seeds, probably because brokers now keep the last proven checkpoint too. Only its own test guards it.

## Wrong guesses, and what is left

I meant to catch a broker in the old history by comparing each block with the hash of the one before. Blocks hold no such hash, and adding one would not help under the first rules.

An account is no promise: a broker may still lock a block after giving one. To have it stop voting would let any one admin halt the cluster. To have marked brokers wait for every whole one would let one liar block every plan. I built neither at first, which was [wrong](an-account-is-no-promise.md).

Going back to the last block that can be executed, when every copy of a bundle is lost, would mean cutting the vote logs of whole brokers. I did not build that either. A test now shows that the plan sees this case, and that the export gives all the events before it.

## A block that only a liar held

After 108,588 clean seeds, 29,544 new ones had two failures. In seed 556598 at `5a3a4f5`, only a liar had seen a block decided. It showed the block to the plan's author and to no broker,
so every plan waited for it. The statement now carries that decision, which brokers take as they would from a peer. Planning from the block before it would have given up
a block that an honest broker might hold. A liar that alone holds two blocks in a row can still stall a plan in which it is heard; no seed has shown that.

Seed 505184 was the simulator's own fault. Its admins proposed an upgrade every second through an outage, lost the answers, and never approved the copies that filled every member's limit.

## Each danger, and what prevents it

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
| An earlier plan is replayed while a broker catches up for a later one | It keeps the one with the later term |
| The cluster has moved on since the plan | A broker refuses it once it or f+1 peers are past the plan's block |
| Liars show a later block afterwards | Brokers that took the plan ignore decisions of earlier terms, and so does every broker that is past the first new block |
| Late votes complete a block that the plan lacks | A broker that took the plan takes that block after all once 2f peers are past it, or a later plan is, unless it has locked another or is shown the votes for one |
| A broker missed the recovery, and holds or is given such a block | Brokers keep, and show every peer, the votes for the first block after a recovery, and the later term wins |
