# Reading keys for each topic

## The problem

A member had one reading key, and every reader's key file held it. Two scripts showed what followed: a holder that was limited to one topic opened another from a copy of a broker's folder, and a revoked holder opened an event that was sent after its revocation. [The bug's file](../bugs/private-topics/reading-key-beyond-limits.md) has the first attempts.

## The design

A topic's secret is derived from the member's reading key, the topic's name and a generation. The member publishes the public halves under its CA's signature. Holders without limits keep the member's key and derive the rest, so the first limited certificate holds up no reader that is already running. Events keep their layout: an envelope names a version, and the history says which keys that version had.

| Who is revoked | What is replaced | Who needs a new file |
|---|---|---|
| A limited holder | The keys of its topics | Other limited holders of those topics |
| A holder of the member's key | That key, and so every topic's | Every other reader and worker |

The second row needs the member's own key to be published too, or topics that are made later would go under the key that the revoked holder has. Limited certificates of earlier releases hold the member's key, so `cert revoke` goes by what a holder has had, and not by its limits. The member's folder records that in `given/`. A holder with no record is taken to have everything. The same record makes a second `cert revoke` change nothing, and keeps a generation from being used again after a recovery has given up its publication.

## Options

These were weighed on paper. Only the chosen design was built.

| Option | Why not |
|---|---|
| A secret that no holder gets, so that even unlimited holders have only topics' keys | Each new topic and each generation would need files handed to every holder, and the first limited certificate would stop all running readers |
| Publishing each key wrapped for each remaining holder | No files would travel after a revocation. But a signer in an agent or a token cannot decrypt, and the configuration would grow by 48 bytes for each holder and topic |
| A key for each pattern, with topics' keys derived along the name | `sal*` would cover later topics. But a new pattern would replace the keys of all below it, and a writer would need the longest match |
| Changing `reading_key` itself with no vote | That is a change of the member, which voids proposals about it. A member could then keep off its own ban |
| A new kind of request | The last release picks another refusal for an unknown operation than for an unknown field, and refusals are hashed. A field of bytes in `Revoke` is judged alike by both, and gets a revocation's priority |
| Publishing only the topics that a certificate names | Provisioning 17 applications would pass the burst, and more events would go under the member's key, where no later limited holder can open them |

## Bounds

A publication is signed for exactly one version, so it cannot be replayed. The rate is spent only once the CA's signature has been checked, so the thief of an admin's key cannot use it up. The check for keys of low order costs a key exchange each, and runs only at publication.

A full list has 320 entries of at most 100 bytes, and the history keeps it before and after. So a hostile member can add 64 KB in ten minutes, or 9 MB a day, until it is banned. `cluster history` shows who does. A batch can name 2²³ versions, which would last one such member 159 years.

## Under load

On a `tallylog dev` cluster, one producer sent 1,200,000 events to a private topic at up to 50,000 a second, while six readers were issued and revoked, three with limits and three without. Each revocation took 0.35 to 0.43 s. A limited worker, whose key file came a second late each time, and a reader without limits each got every event once. In a second run of 700,000, the first revoked holder could not open 610,000 from a broker's folder, and the second 460,000.

## What went wrong on the way

- A proof of new broker keys leads a client to a version without showing what was published before it. The true configuration of that version then did not "follow" the one held. `Next` now takes one that differs only in topic keys. Nothing is encrypted under a version until an ordered answer has confirmed it.
- A vote for a new reading key must drop the keys that came from the old one. Events would then go under the member's key until it published again, and its limited holders could never open them. So `member reading-keys` publishes first, and a vote for the key in force drops nothing.
- A certificate that reused a name inherited the earlier holder's `NAME.reading`. Issuing now removes that file.
- `recover export` read the key file again for each event that it lacked the key for, and did not finish 1,200,000 in over a minute. It now looks once for each key.
- The simulator's hostile member at first never published, since an idle client does not learn the configuration. The table of what fired showed it.

## What remains

- Earlier events stay open to a revoked holder.
- A limited holder cannot open what was sent under the member's key. To open that without the key would take one shared secret for each envelope, and so a read of the whole backlog when the certificate is issued.
- The CA must reach the cluster to publish. The format would allow a signed publication to be carried out by hand, but no command does that.

## Limits on publishing

A member may publish once in ten minutes, after a burst of 16. Its keys for topics that do not exist yet may add 1.5 MiB to the cluster's history between two votes. From version 8 of the rules, all its publications may add 3 MiB, and each further one takes a revocation.

A participant has such keys from version 6 of the rules, and only for the private topics that it reads, so it runs the command once it reads another. It may publish 16 times, and once more for each of those topics. A vote that changes its allowance or keys starts that count again.
