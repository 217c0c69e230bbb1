# Keeping a topic from members that may not read it

A list of readers bound only honest brokers. Every member stores everything, so `grep` on any bank's disk showed the payments of a topic that it could not read.
The aim was encryption from producer to consumer, with no change to programs and next to none in brokers.

## Where the reading key lives

| Option | Why not |
|---|---|
| Turn each client's Ed25519 key into an X25519 key | Producers would have to know every certificate, which no broker does. A signer in a token cannot do it, and a new worker could read no history |
| Clients fetch the key from their own member's broker | It would lie beside the ciphertext, and one broker's outage would stop its member's consumers |
| A key for each topic, wrapped in the configuration | It has the least overhead. But somebody must draw it at each change of readers, and the proposer may be no reader, or the one that is being removed |
| A file of its own, named in the profile | Every profile and every procedure for handing out files would change |

Each member has one X25519 key, and `cert issue` adds it to the key file of readers and workers as a further PEM block. Old programs and OpenSSL read the first block. Old keys stay in the file, so history stays readable.
The price is that a revoked holder keeps the key until the member replaces it.

The public half is a field of the member's card, and changes by a vote. A request with no vote, like a revocation, was tempting. But a revocation keeps the configuration's version, and only a new version is
announced to clients, so producers would have gone on with the stolen key. A vote needed no new request and no new state.

## A reader with no key

An upgrade may change nothing else, and under the second rules the field must count as unknown. So keys can enter only after the switch. Leaving such a topic in the clear until then would stop nothing, but one
slow member would keep it open while all believed it private. Encrypting for those who have keys would lose the others' events for good. So `Send` waits, says for whom, and then refuses. A topic with no reader is
refused for the same reason: an existing test wrote to one, and would have had its events acknowledged and unreadable for ever.

## What an event carries

Consumers get a lane's events and not their batches, may start at any offset, and retention cuts anywhere. So an envelope in the batch, or in an earlier event of the lane, would need new queries and new rules of retention.
An envelope in replicated state would have to outlive its session for as long as its events. I put it in every event, and cache it at both ends.

| Layout | Bytes more, with 2 and 6 readers |
|---|---|
| HPKE's `Seal` of a 32-byte secret for each reader | 240, 576 |
| HPKE's exporter as a mask on a 16-byte secret (at first) | 176, 384 |
| One ephemeral key for all readers, who are named by a version of the configuration (kept) | 136, 200 |

I first believed that `crypto/hpke` cannot send the last way, since its sender draws the ephemeral key. But its recipient takes any `ecdh.KeyExchanger`, and the exchange is symmetric.
One that holds the ephemeral key and shows the reader's public key gets the reader's own context, so all the derivation stays the library's.

AES-GCM does not commit to its key, so a writer could wrap two secrets and find one ciphertext for both. A hash of the secret in the envelope would stop that, but a proof could then not be checked without the secret, which opens
the whole session. A hash of each event's own key does both jobs, and makes a tag on the wrapped secret needless. The writer's member and session are bound in, or any writer could copy a rival's event, and then
dispute it to have a reader disclose it.

## Making readers agree

In the first layout a writer could wrap garbage for one reader, who then rejected a payment that the others booked. Now the ephemeral key is derived from the secret, as in the Fujisaki-Okamoto transform, and a reader makes the whole envelope again.
A reader with a bad slot gets a wrong secret, and one with a good slot finds the bad one, so both refuse. A first event of a session costs 260 µs with three readers, where it cost 55.

That is worth nothing unless readers also agree on which slots must be there. So the event names a version of the configuration, and the cluster, which keeps every change, says who read the topic then.
The hard case is a writer that names the *next* version: a prompt reader finds that there is none, and a reader of the next day opens the event.

| Way to refuse a version that is yet to come | Outcome |
|---|---|
| Name the readers by a hash of their keys | A pending proposal shows the next list, and a hostile member knows its own next key |
| Compare the event's time with the change's | Block time can stand still, and can fall by a year once clocks are mended. Honest events would then be lost |
| Bind the envelope to the hash of the block that brought the version | Blocks do not name their parents, so a hostile leader can build that one early |
| Bind it to a running hash of all blocks (kept) | An event in those blocks would have to contain its own hash. It costs one hash a block |

The beacon also showed that a client can know a version too soon, from the proof of a locked change of keys. A producer now encrypts only under a version that an ordered answer has confirmed.

A reader must ask before it calls a version unknown, because an honest event can overtake the news. It used to ask once for each writer and version, but a writer could then win a race and split the readers.
Now an answer settles only what was appended before it, and questions about a writer that was caught are half a second apart. That writer can add as much to its lanes' latency, but cannot lower their rate.
It can still win the race if block time has just fallen, which it cannot bring about.

One case cannot be closed by readers. An honest event that `Send` accepted before a reader was added can be ordered at any later time, and has the same bytes as one that a hostile writer makes on purpose.
Any rule that has the old readers refuse the second also loses the first, after its acknowledgement. Brokers could refuse both, but a voter with stores sees only an event's lane, size and hash, and producers would have to encrypt again what they have signed.
So the promise is about the readers of the version that an event names. For a topic that never gained a reader, those are all of them.

The simulator has a writer that spoils envelopes, swaps keys, leaves readers out, and names past and coming versions, while readers and keys change. It compares each verdict with what the writer made.
420 seeds with 58,000 openings found nothing, and each of seven planted bugs failed at least three of eight seeds.

## Whose fault an unreadable event is

If every failure went to the handler, a worker that had merely not been given its key would reject every payment, as the settlement example does with anything that is not JSON. If every failure waited, any writer could stop a lane.
My first rule waited when the event named the member's present key. That let a writer stop an *open* topic's workers, which need no key, and let a worker that was two keys behind reject honest events. Now a client waits
only if the topic is private and it lacks the present key, which no writer can bring about. Handlers that were written before `Record.Err` would commit such an event unseen, so the worker lists it as rejected.

## What a second reading found

The construction held: no key or nonce is used twice, a copied event opens for nobody, a proof's key opens one event, and a producer with an old cluster file asks for the present configuration before it sends.
The faults were all around it. Each had a failing test first, but for the stream's, which was found by reading.

| Fault | How it showed | Remedy |
|---|---|---|
| `produce --resume` kept the SHA-256 of its input in the cursor | The hash of a guessed four-digit line was on the disks of members that were no readers | An HMAC, whose key is a signature that is never sent. A producer has no reading key, and a salt would lie in the cursor too. The price is that only the same key can resume |
| A handler's error or panic became the lane's trouble | Every broker had "cannot settle secret". The docs warned of it, but existing programs were to need no change | Brokers get a fixed text, and the worker logs the error. A reason for `Reject` is written for others to read, so it stays |
| Events and the configuration come by different connections | An honest event for a new key reached a reader that had not heard of the key, so it was rejected for good, though the key was in the file | The reader asks the cluster first, as above |
| A commit lists 256 rejections, twice a second | 10,000 unreadable events held a lane's commit back for 20 s | Past 16 uncommitted rejections, a batch's unreadable events share one. Committing sooner would have let the writer set the readers' rate of requests |
| Streams opened events on the client's loop | With a new secret in each, 20,000 small events would stop a gateway's loop for a second, and its lease with it | They are opened on another goroutine |
| `Client.Renew` replaced the reading keys | A renewal of the certificate alone left a client with none | It only adds |

## Cost

All figures are from 32 cores that other work kept at a load of 40 to 80, so only the first three rows are precise.

| Measure, for 1 KB | Open | 2 readers | 6 readers |
|---|---|---|---|
| Bytes | 1,028 | +17% | +37% |
| Encrypting, and again opening | 0 | 2.6 µs | 2.6 µs |
| A consumer's first event of a session | 0 | 55 µs | 55 µs |
| CPU of all processes at 60,000 events/s, in runs with about 120 blocks a second | 208 s | 204 s | 194 s |
| CPU an event at saturation, seven brokers and two clients in one process, best of 7 | 61 µs | 72 µs | 80 µs |

Two labs side by side at 15,000 events/s had a p99 of 107 ms when open and 105 ms with 3 readers. Runs one after another differed by far more than 2 ms either way, so that bound is unproved, though the work added is microseconds.
Below saturation the cost does not show. At saturation it follows the bytes, so the aim of 10% is missed for events under about 1.6 KB with two readers, and 3.5 KB with six. `cluster.readers` in a scenario repeats the comparison.
