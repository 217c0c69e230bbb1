# One signed chain, and one judge of positions

## The problem

A recovery used to stay inside the old agreement. Clients learnt of it from an unsigned list that f+1 brokers repeated, cluster files carried that list on trust, and signatures named only the cluster. So two histories could have equal heights under equal signatures, and every reader had to guess which one a statement was of.

We knew from the bugs. `journal/bugs/recovery` has over a dozen on this one subject, and each fix added a guess: a block's date, a session's id, a wait of two blocks before attesting, a comment in the cluster file, a ranking of files by the recoveries that they claimed. Consumers, producers, ledgers, proofs and exports each had their own version. Seven known issues remained, and their files said that no guess could settle them.

## The design

- **A cluster value has an era, and signing reads it.** `identity.Cluster` was already passed to every signature and check, so changing 32 bytes in one function covered all of them. The first era's id is the fingerprint, so nothing changes before a recovery.
- **`identity.Chain` is a list of links,** each checked under the keys and era before it. It is ordered by serial and then version. A link is a change of keys or an era's certificate, and its `oneof` leaves room for rosters.
- **`Era.Judge` is the only judge.** It walks from both eras to their last common ancestor, and takes the worst verdict of the cuts on the way. A seeded test checks it against a model that keeps every era's blocks.

## Options that were weighed

None of these was a matter of speed, so there are no timings. Before a recovery no message grows.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a reader learn an era's ancestors? | The opening repeats their cuts, at about 50 bytes each | Naming only the parent. A client that followed a dead sibling skips lower serials, and would then lack the parent of a later era |
| What does a proof carry? | Its era's opening, without votes. An honest broker's attestation in that era vouches for it, since the id is its hash | Only the id: a file from before the recovery could not tell a later era from a dead one. The whole chain: a change of keys can have 512 KiB |
| Where is the era on the wire? | One serial on each call, reply and feed status, as a hint | A field in every `Signed`, which would change the size rules of blocks and heads |
| What configuration does a client hold on entering an era? | Its old one with the opening's keys, marked provisional until an ordered read | The founders'. A broker or relay would forget revocations and topics for a moment |
| What happens to an unanswered request? | The same body is signed again. Its id covers no signature, so it is executed once | A new request, which could run twice. It is still voided if its date does not fit the new time, if it has vouchers, or if its configuration was lost |
| How is a lost configuration known? | By the position of the first read that showed it | A kept version in the opening. That would be a second judge, and a carried block can put another change in the same version |
| Do changes of keys get the era's kind of certificate? | Not yet. They keep their f+1 confirmations, now signed in their era | That needs a block that ends a roster, which comes with changes of members. Earlier releases' confirmations must be followed in any case |

## The first era

Earlier releases' recoveries left several histories in the first era. The first plan was to keep judging those by terms. That keeps all the guesses, and the marked tests show that they are wrong when clocks are. So the upgrade opens an era, whose opening names the term of the last such recovery, and a position of the first era is kept only if brokers named that term with it. At first no proof of that era stood at all, until the released fixtures showed a sound one falling that named its history beyond doubt. A proof from before the recovery must still be made again, so one of an event that retention has removed is gone for this release. Roots prove no lie there even if they name the term, since those of an old lock named the history before.

That cut would also make every running consumer compare its places at the upgrade, and stop if one had expired. But a client stops outright if an earlier release recovers the cluster while it runs. So whatever it still holds at the upgrade is of the last history, and `Client.Judge` keeps it.

## Wrong guesses

- Accepting an era on f+1 of the newest keys, beside a quorum of older ones, looked safe and would have let a client leave a change of keys that no admin knew of. But one honest ACCEPT does not show that an opening was decided. So it takes a quorum of the keys that the client knows, and where that fails the user is told to choose a file.
- Discarding every result of an earlier era would fail the very request that carries an upgrade. Results of writes now count across an upgrade, and across nothing else.
- A broker's `Trust` can enter an era before its state does. Signing in that era would turn honest statements into lies, so each part takes the era from the block that it speaks of.
