# What is synced when, and how a broker comes back

## Three syncs a height

The leader's proposal is its WRITE, so they share a sync. A decision starts no sync: one would still be running when the next proposal
arrived, and the WRITE would queue behind it. With 5 ms links and 1 ms syncs the simulator shows exactly 18 ms a height.

Two shortcuts were rejected on paper:

- **Counting one's own ACCEPT before it is synced.** A broker could then execute on 2f others' votes and its own, crash, and forget its lock. With f liars among
  those 2f, the next leader may see no lock at all. So a broker's own votes come back to it after the sync, like anyone's.
- **Sending the proposal before the leader's sync** would save one sync of three, 0.3 to 0.9 ms. But an honest leader could then sign two blocks across a crash,
  and two signed blocks would no longer prove a lie.

## What the simulators found

- Handing a decision on before it is durable is safe, but I missed that a *checkpoint* of it could reach the disk first. After a blackout that broker started above
  the block, unable to vote for it or to prove it, and with one more broker out the rest waited for ever. A checkpoint now waits for the vote log.
- Treating every unreadable record as damage was too strict, twice. Votes cast with a key that had been replaced, and stored complaints from before a change of
  keys, both set the must-rejoin mark on sound brokers until no quorum was left. No vote is cast under such a key now, and such complaints are passed over.

## Dating a rejoin

The design dates a rejoin request from the newest block that peers prove. That block is useless after an outage, when the next one jumps past the request's
expiry, and in a new cluster there is none. The request is dated from the peers' reports instead, by the same median as block time. It is sent again every
250 ms with one nonce for the whole run, so it does not matter which copy is ordered, or whether a checkpoint skips one.

## Testing the core's simulation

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
