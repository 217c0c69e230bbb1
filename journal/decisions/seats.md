# Seats, rosters and clusters of any size

## The problem

One number named an organisation, indexed its broker's votes and sized every quota. The product called `Cluster.Size()` about a hundred times. So no member could join or leave: an id is in running hashes and ledgers for ever, and an array of votes must stay small. The size also had to be 3f+1, which left no room for [a machine that is rolled back](../bugs/recovery/unmarked-disk-fork.md).

## Two types

`wire.MemberID` names an organisation, and `wire.Seat` a broker. `Size()` had four meanings, which are now `Roster.Size` (n), `Seats` (an array's length), `Held` (whom to dial or wait for) and `Members` (a bound on ids).

I expected the compiler to find every place. It does not, since Go lets any integer type index a slice. A throwaway pass over the type information listed every index, range and conversion of an id. Five places were still wrong after the build was green, and no test could see them while the numbers were equal:

- The relay indexed its brokers by the ids of its members, twice.
- The length of a recovery's challenge was bounded by the number of members.
- The history of changes named the brokers that an upgrade went without as if they were members.
- The budget of batches went by the stores of every member, even one with no broker.

**What a statement names.** `Signed.broker` could hold either number.

| Choice | For | Against |
|---|---|---|
| The member | It means the same for ever | Every vote and report needs a look-up, and the raw field indexes arrays in dozens of places that no type checks |
| The seat | No look-up. A seat that changes hands looks like a replaced key, which complaints, reports and evidence already survive | An old proof needs its roster to name the signer |

I chose the seat. An old proof needs the keys of its time anyway.

**Closed seats.** A voter keeps its seat, so a removal leaves a hole. An expelled member's hole must count toward n, and a removed member's must not. So a seat is held, empty or closed. Both kinds of hole act as a broker that never answers. That is wrong only for medians, which leave out the closed ones.

**Quotas.** Those in memory are a `wire.PerMember`, a sorted list that is filled on first use. A Go map would range in a random order, which breaks the simulator's replays. Quotas are looked up for each connection, request, batch or bundle, and never for each event. Those in hashed state (groups' standings, and the pace of joins and changes) stay lists by id, since their bytes are fixed under the earlier rules. Whatever admits a member must lengthen the groups' lists.

## Quorums of n-f

| Quorum | Result |
|---|---|
| 2f+1 | Two quorums of five brokers share only one, which may lie |
| ⌈(n+f+1)/2⌉ | It is safe, but at six or nine f+1 brokers no longer block a quorum. Rejoining, enrolment and recovery rely on that, and it would cover no second rollback |
| n-f | Two share n-2f, and f+1 always block one |

Every threshold in the product already came from `Quorum` or `Witnesses`, and I read each for its argument. Enrolment needs n-f others, or one fewer for a sole log, so two logs share n-2f peers. A recovery loses a decided block only if all but f of the whole brokers lie. The lab's reports had f as n/3, which is wrong at six and nine.

## What the fifth rules store

An upgrade is proposed under the fourth rules, to brokers that may not know the new fields. So the proposal has none, and the roster and private flags are filled in as the new version takes force. Two things had to be mended:

- The roster was first a message field. A test of later fields showed that a torn one fails to decode in this build, and passes as unknown in the last release, so the two would judge a block differently. It is now bytes.
- An open upgrade that outlives another proposal is rebased from its checked configuration, which has the new fields. They would have entered hashed state under the fourth rules, so they are stripped there.

A topic that leaves out a voter is made private, whatever the proposal says. Refusing such a proposal would be as safe, but filling in gives the upgrade and the founding with no special case. The flag is cleared only by a proposal that says so.

## Rollbacks

Liars decide blocks while f brokers are away. They and some honest brokers then go back to old disks, and meet those that were away.

| Brokers | Liars | Old disks | Fork |
|---|---|---|---|
| 7 | 2 | 0 | no |
| 7 | 1 | 1 | no |
| 7 | 2 | 1 | yes |
| 8 | 2 | 1 | no |
| 8 | 2 | 2 | yes |
| 9 | 2 | 2 | no |
| 5 | 1 | 1 | no |
| 6 | 1 | 2 | no |

I guessed that these clusters would also go on once healed. Where liars and old disks are more than f, they do not: peers show each old log up, and a rejoin takes a quorum of others. The test's liars are honest code on old disks, so they wait too. The spare member buys safety, and not progress.

## The simulator

A third of its seeds draw 5, 6 or 8 brokers, unless they start under earlier rules or play a flood. One in four founds a cluster of 40 members in which a few, drawn at random, have the seats. Two without a seat run clients, and a broker that was doomed has its seat empty from the start. Seeds 1 to 160 and 1,000 to 1,239 passed, as did 86 picked for such seats. Closed seats are tested only on the simulated host, in `TestEventsFlowAmongSparseSeats`.
