# A recovery opens an era

## The problem

[The first procedure](recovery.md#more-than-f-lost-disks) recovered inside the old agreement. It jumped far ahead in terms, waited for the locks of whole brokers, and decided those under the old history's name. So a recovery was only ever inferred, two histories could sign different things alike, and clocks had to rank recoveries. It could not go back below a decided block, so one lost bundle ended the cluster. And it gave up changes of keys, which took a second mechanism to bring back.

We knew from the bugs: `journal/bugs/recovery` is the largest folder, and the known issues that were left all needed a name for a history.

## The design

[Protocol](../../docs/protocol.md#eras) has the steps, and [the signed chain](signed-chain.md) has the readers' side. `recovery.Sitting` takes messages and a time, and says which step is due. `order.Order` does the disk and the network for it. The cut is two pure functions, `Proven` and `Carried`.

None of the choices was a matter of speed, so there are no timings.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who proposes the opening? | Nobody. Each broker derives it from the seals | A second `agree.Core`. The opening needs every named seal, so one liar can stall it under any leader. Changes of leader would add states and no liveness |
| Do accounts prove their heights? | No. A broker seals only once it has reached the plan's height itself | Certificates in accounts. Judging those offline, under keys that may have changed, caused several of the old bugs. A false claim now only stalls, and is named |
| What voids a signed plan? | The broker's executing a fresh request of its own, made after its account | Any later decision. A liar could keep one hidden block for each plan, and void them all |
| What ranks two recoveries? | A serial that each admin records. The date is only a floor | The date alone, which fails if all clocks were ahead once |
| What of a decided block that nobody can execute? | A sealed broker executes nothing above its seal, so it can go back on such blocks | Stopping it, and emptying its folder. After a lost bundle that is every broker |
| Which keys does the era have? | The newest that the plan or the kept state has, even of a change that is only locked | Those of the kept block, which brought stolen keys back |

## Why it is safe

Let q = n-f. Call a broker *sound* if it is honest, is named in the plan, and has forgotten no vote. Up to f brokers and their admins lie. Any number of disks may be lost or old.

**1. A plan opens at most one era.** Votes are signed under the plan's hash. An honest broker takes only a plan that names its present run, by a random nonce that it never stores, and votes once in each round. So it cannot vote twice, whatever its disk forgets, and two quorums share an honest broker. Two seals from one liar can only split the votes.

**2. Nothing is lost while a sound broker is in every quorum,** that is, while the hostile, forgetful and unheard are together fewer than q. A decided block has q ACCEPTs, so a sound broker locked it. That broker stopped voting before it sealed, and its pledge was synced first, so its seal has that lock, a later one at that height, or a decision at or above it. Every later lock at that height is for the same block, by the agreement's own argument. Every honest voter for the opening has that very seal, since nobody can forge another, and needs all of them. So the block is proven or carried. This holds too for a block that is decided after the plan, since its voters had not yet pledged.

A liar's seal can add only what has a quorum's votes: a height must be reached by real decisions, and a lock needs its certificate, on the chosen parent, in the same era and roster.

**3. A later plan does not undo an era that may have opened,** on the same condition. Its certificate has q ACCEPTs, so a sound broker synced a lock on that opening. If that broker has entered the era, its account makes that era the next plan's parent, and it refuses a plan with an earlier one, which then lacks its seal. If it has not, its pledge keeps it out for good. Then its seal shows the locked opening, and the cut adopts the carried blocks, which others may have executed. And if no sound broker has entered that era, it has decided nothing of its own, since that takes q brokers.

**4. An opened era can be executed.** An honest broker WRITEs only with every kept block and bundle synced, so f+1 honest disks have them.

**5. Blocks are given up only if the admins signed that.** The plan says so only if no account claims that it can execute them, and the cut still keeps all that any sealer can. An honest broker counts a bundle as missing only once every named broker has said that all its disks lack it. A quorum held each ordered bundle, so on the condition of 2 a sound broker never says that, and even such a plan loses nothing. It syncs the limit of its execution before it seals, and the cut is never below a named honest broker's limit. So none of those has signed a root for a block that is given up. A broker that was left out may have, and it stops.

**6. Serials rise, with no disk or clock.** Two plans' signers share an honest member, whose admins pass their record on. Such an admin signs only a serial 2³² above its last. That is more than the ids and epochs that an era uses, and those start above the serial. A hostile author cannot use serials up: an admin refuses one that is over 2⁴⁰ above both its own date and every plan with f+1 signatures. If the shared admins have all lost their records too, only the date is left, at 2²⁰ a second.

**7. A kept plan cannot stop a sound cluster.** After each account a broker submits a request with a fresh nonce, and refuses plans from that account once it has executed it. A plan that is applied before then opens an era that loses nothing, by 2. The exception is a plan whose accounts show a sealed broker in a running cluster, which is meant for just that.

## What it cannot do

- One named broker can stall each plan, so f liars cost up to f+1 rounds of signatures.
- Under a plan that gives up blocks, a liar can withhold its word on a bundle from one broker. The others then name that broker, and only it names the liar, so [the commands name both](../bugs/recovery/liar-stalls-plan.md).
- To leave a broker out may give up blocks that only it has. No protocol can tell that from a liar's boast.
- If liars and forgetful brokers are a quorum, a loss cannot be seen by brokers. Clients that saw the lost blocks are still told.
- No broker can tell whether a lost block ordered one of its loose bundles. So it sets them all aside, and their export proves nothing. [Stores make their filed ones loose again](../bugs/recovery/filed-and-given-up.md).

## Wrong guesses

- At first a broker headed for the highest certificate that it knew. A liar could then show a dead sibling's certificate, and lead brokers away from the plan that they had taken. Now a pledge outranks any lower serial.
- A session that was opened in a carried block gets its result in the new era, and is then suspended by the opening. Its producer saw no change of era, and waited for ever. The simulator found that in 2 of 57 seeds.

## Tests

`cut_test.go` checks the cut over 2,000 random pasts. `order/recovery_test.go` has scripted attacks, and the simulator's `testdata/planted/recovery.toml` has bugs that they must catch. In seeds with a disaster, liars withhold seals or votes, sign two seals, boast or claim nothing, and the witness checks `seal-is-final` and `cut-keeps-all`.

## What a recovery keeps

`cert revoke` notes each number in `MEMBER.revocations`, beside the admin's certificate, and `recover sign` has the recovery keep the last 64 certificates from there. It also keeps the reading key in `MEMBER.reading-key-note`, so revoked readers open no later event. That member's limited readers then wait for `tallylog cert reading-keys`. Both take version 6 of the rules. Before the cluster is reopened, a member must repeat each lost revocation that it did not make from a folder that signed. `recover apply` says when there may be some, and `cert list` shows which count.

Admissions, departures and changes of members' keys and addresses are kept, if any broker or the plan's cluster file has them. A member whose admission was given up must be listed in its topics and groups again, and `recover apply` names it. From version 6 of the rules, so are voted reading keys and the rules themselves. A ban that was lifted comes back, unless it would leave too few members to vote. A client that knows of a key or an expulsion that the recovery lacked waits until a quorum of the voters that it knows are back, or it is given the new export.
