# Changing the rules without a fork

New rules take force by a vote, once every broker that is not left out has them. Between votes, different builds must compute the same roots, so no root depends on a library's choices or on the words of a message.

## When new rules take force

### The problem

Two builds that printed the same version could execute a block differently. The odd one then told its operator to empty its
folder, and three who obeyed would have stopped the cluster for good. Seven banks do not upgrade on one day, so the configuration
now names the rules, and a vote raises them. What was left to decide is how many brokers must have the new rules first.

### Options (on paper)

A broker that lacks the rules stops. Up to f brokers may claim rules that they lack and then fall silent, or deny rules that they have.

| Wait for | Why not |
|---|---|
| 2f+1 claims | With f false ones, f+1 honest brokers go on. That is no quorum |
| Any count below 3f+1 | The same, with fewer honest brokers stopped. One is enough |
| All 3f+1 claims | One liar, or one dead broker, blocks every upgrade for ever |
| All, or 2f+1 after a long wait | The liars have only to wait for a bank that is slow |
| **All, but for up to f that the proposal names** | Chosen |

No count can work, because reports cannot tell two liars who deny from two honest banks that are late while two liars claim. The members can,
by asking those banks. So the default is the safe one, and going without a broker is a decision that 2f+1 members sign.

### What followed

- An approved upgrade stays an open proposal. Locking it, as a change of keys is locked, would let one that waits block every other change.
- The claims are read from the reports of one block, so the switch needs no new state, and snapshots of the first rules keep their layout.
  The leader owes that block as it owes a confirmation, but only while the proposal stands, or a withdrawal would unseat an honest leader.
- An upgrade may change nothing else. Brokers with and without the new rules must judge the proposal alike.
- An old build stops before the block that switches, not after it, since groups end that block under the new configuration.
- A broker that is far behind may be unable to read later reports or checkpoints at all. It also stops when f+1 peers name later rules.

### Evidence

Some simulator seeds upgrade during their storm. In the first 200 of those, every cluster switched, and in 100 a broker that was
left out stopped as too old. With the wait cut to the first 2f+1 brokers, 9 of 80 stopped a sound broker.

One seed failed at first, through a fault of the simulated operator: a hostile admin had used up the proposing member's three open proposals.
Others then failed on two descriptions of one version, which only the second rules mend, and on small disks that stayed full after the upgrade.
I put the latter down to small events without tracing it, and took those plans out of the upgrading seeds.
[Another section](retention.md#history-from-the-first-rules-on-full-disks) has the real causes.

### A claim is not a living broker

The first version took any report that counted, and under the first rules one counts for ever. With one broker of four dead and the upgrade going without
another, the dead one's last report completed the claims, the old broker stopped, and two were left. With a limit on a claim's age, the same test still stopped:
the dead broker came back on an empty disk, and its first report made the switch before its rejoin was ordered, which then lacked a quorum.

So a claim lasts 10 s of steady time, and a broker makes none until it votes. A limit in blocks was the other option, but a leader that makes blocks quickly
could then run out every claim before it was owed the switch.

## Retiring the first three rules

### The problem

Clients and brokers did full service under four versions of the rules, and each new feature had to work under all of them. Branches for old rules and old programs lay in about 30 files outside the cores. Some could not be made right: under the third rules a join must begin a group wherever execution had moved its start, and 130 lines of looking first still left three marked tests.

### Options (on paper)

| Option | Verdict |
|---|---|
| Go on serving every version | Each change of format pays for it, and the old faults stay open |
| Rewrite old folders offline | Every broker must switch at one agreed height, which takes agreement |
| Refuse sends and joins in execution, or make such a block invalid | The earlier releases accept them, so one chain would have two roots, and old folders would not replay |
| **Replay, agree, read, recover and vote, but let no work in at the edges** | Chosen |

It deleted about 1,000 lines, tests included, and added 540.

### Where the refusal lies

Only execution can sign a refusal, so there is no one place.

- The client refuses a producer, a worker or a group with a start. It first makes an ordered read, since a cluster file names the rules of the founding for ever. I first meant to go by the rules that brokers name in their replies, but f liars and one that lags, or a quorum that is still replaying, could then have stopped a worker for good.
- A relay turns producers away in the handshake, with the cause. That is no denial, so they try again, and go on after the vote.
- A broker passes on no join. Consumers of the first three releases are told the cause by the feed. A worker of the fourth release on a cluster of older rules is [told on the presence channel](../bugs/upgrades/fourth-release-worker-waits.md).

A hostile broker or relay can still have work ordered, and the old rules then execute it as they always did.

### What stayed

- Tests of stored history need to write it under the old rules. `Trust.OldestRules` lets a test do so, as `NewestRules` lets it play an old build.
- The handshake still takes a peer without signs of life, so that the second release's programs hear a refusal and not silence.
- The query `start_of` has an empty answer. The fourth release's client asks it even under the fourth rules, and without an answer would refuse a sound group whose ledger has expired.

### The price

A cluster of retired rules takes no work from the first member's install until the vote. One that cannot stop goes through the fourth release first.

### The seventh release retires no more rules

Three things served only programs from before the sixth release, and are deleted: the empty answer to `start_of`, a cut's second question, and the writing of `cluster.toml.newest-mended`, which is still read.

`Trust.OldestRules` stays at the fourth. The stored folders of all six releases open and can be voted up, so data does not stand in the way. But running the sixth release does not mean following its rules. A cluster that has yet to vote would stop taking work in the middle of a rolling upgrade. What could then be deleted is about 100 lines, by an estimate, and execution would keep every line, since those blocks are replayed. The Kafka gateway, which had the most to gain, demands the sixth rules by itself where it needs them.

### What failed

`dev` proved a cluster ready by an empty append, and only then upgraded it, so it never became ready. It now votes first.

Raising the newest version alone broke execution. A request with an unknown field "needed" the last listed rules, and counted as unknown only if those were the newest. So it was accepted, even under the fourth rules, where the last release refuses it. A new version needs its own list of fields from the start, even an empty one. `TestARequestWithAnUnknownFieldIsRefused` caught it, and the recorded chain of the new version had recorded it.

## Reading certificates and encoding hashes without a library's choices

### The problem

A test proposed a CA with a negative serial number, and executed the block under the x509 rules of two releases of Go. It got two roots.
Roots also covered whatever bytes the protobuf library chose, which it promises to keep only within one binary.

### Certificates

A reader of about 100 lines on `cryptobyte` takes the few fields that matter and skips the extensions. It accepts what OpenSSL 3.0 issued in versions
1 and 3, and a million fuzzed inputs found none that it and `crypto/x509` both accept and read differently.

My first plan was to use it under the first rules too. But a hostile member could then leave, in the last blocks before the upgrade, a certificate
that only the library reads, and no broker could replay its log. So the first rules keep the library. They also accept the profile, since a
cluster file of that time must be able to check approvals made later.

### Encoding

| Option | Verdict |
|---|---|
| Keep the library, and pin its bytes in tests | A program that uses the client can raise the library's version without running our tests |
| A layout by hand for each hashed message | Dozens of messages, each a chance to forget a field |
| **One encoder over the descriptors, with four stated rules** | Chosen |

It gave the library's bytes for 68,500 random messages of every type, and for a chain of 5,676 blocks that the released code recorded. The
one surprise is that the library puts a oneof after fields with higher numbers, so that is now a rule.

It is slower: 560 ns against 217 ns for a batch's result with ten offsets. At the budget of 40,000 batches a second that is 1.4% of a core. Frames that
nobody hashes still go through the library.

## Keeping the words of refusals out of roots

Under the first rules a refusal's sentence was part of its result, and of snapshots. Mending a typo would have made brokers diverge.

| Option (on paper) | Verdict |
|---|---|
| A number and arguments for each refusal, worded by the client | About 55 places refuse, and some pass on any of the checks of a configuration. Each new message would need new rules |
| Take the words from any one broker | A liar could tell an operator to empty a folder |
| **Hash the code, and show the words that f+1 brokers gave** | Chosen for requests |
| **Hash the code, and let the producer work out the cause** | Chosen for batches, whose results come through an untrusted relay |

Five honest brokers on two builds always include three with the same words. If no f+1 agree within 250 ms of the proof, the user gets the
code alone. The price for batches is that a producer that has not yet heard of a revocation names several possible causes.
