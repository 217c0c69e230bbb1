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

## What a third reading found

The new envelope held. Two faults beside it each had a failing test first, and one limit remains.

| Fault | Remedy |
|---|---|
| A client reread its key file only if it lacked the present key of a topic that was still private. Once a topic was opened to all, a worker rejected its backlog for good, though the key was in the file | It looks in the file before it gives any event up. That costs less than the key exchange that a writer can cause anyway |
| Only the proposer's client refused a reading key of low order. Approvers cannot tell one by eye, and it stops all writes to the topics that its member reads | Execution refuses it |

A proof shows that a key opens an event, and not that the key follows from the envelope, which would take the session's secret. So a writer can prove contents that every reader refused. The ledger's rejection is the readers' answer.

## Cost

With the first envelope, seven brokers and two clients in one process spent 61 µs on an open event of 1 KB, 72 µs with two readers, and 80 µs with six. The cost followed the bytes, which is why the envelope shrank.
[Performance](earlier-figures.md#private-topics) has the present figures, in which the p99 misses its goal by about 1 ms.

To find the cause, I also ran an open topic whose events were padded by the same 136 bytes. These are medians of six runs at 50,000 events/s, on a host whose other tenants spread each p99 by 18 ms or more, so only the processor times are firm.

| Topic | p99, ms | Clients' processor time for each event, µs |
|---|---|---|
| Open | 42.2 | 106 |
| Open and padded | 43.5 | 107 |
| Private | 47.0 | 118 |

So the bytes explain only a part. The rest is probably the clients' work, which on one machine takes processors from the brokers. A profile shows no one cost to remove: AES-GCM is a quarter of that work,
each event's key schedule a fifth, and the rest is hashing and allocation. One cipher for a session would save the key schedule, but a proof would then need a hash of every event's contents, which I expect to cost as much.
Merging the tag into the key's hash would save 16 bytes, but would no longer be the library's AES-GCM. I did neither.
