# One signed chain, and one judge of positions

## The problem

A recovery used to stay inside the old agreement. Clients learnt of it from an unsigned list that f+1 brokers repeated, cluster files carried that list on trust, and signatures named only the cluster. So two histories could have equal heights under equal signatures, and every reader had to guess which one a statement was of.

We knew from the bugs. `journal/bugs/recovery` has over a dozen on this one subject, and each fix added a guess: a block's date, a session's id, a wait of two blocks before attesting, a comment in the cluster file, a ranking of files by the recoveries that they claimed. Consumers, producers, ledgers, proofs and exports each had their own version. Seven known issues remained, and their files said that no guess could settle them.

## The design

- **A cluster value has an era, and signing reads it.** `identity.Cluster` was already passed to every signature and check, so changing 32 bytes in one function covered all of them. The first era's id is the fingerprint, so nothing changes before a recovery.
- **`identity.Chain` is a list of links,** each checked under the keys and era before it. It is ordered by serial and then version. A link is a change of keys or roster, or an era's certificate.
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
| Do changes of keys get the era's kind of certificate? | Yes, from the fifth rules: see [voters](voters.md) | Keeping f+1 confirmations, which are now followed only for earlier rules |

## A link after a recovery

If the chain lacks anything that a recovery keeps, such as new rules or reading keys, a quorum of its last voters sign the configuration in force as a further link. Every voter that did not open an era adds its own ACCEPT on entering it, for clients that know of keys which were given up.
