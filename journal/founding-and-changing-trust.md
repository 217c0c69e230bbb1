# Founding a cluster, and changing who is trusted

These were settled by argument and then checked by scripts on real processes. None was chosen by measurement.

## What a request's signature covers

The plan named a request by the hash of its certificate and body, and the obvious signature covers the body. But a CA can certify any public key without holding its secret, and a renewal does the same honestly. So a hostile leader could wrap an old body and signature in a second certificate, get a new id, and run the request twice. The author therefore signs the id, which covers member, certificate and body. A test replays a request under another member's CA.

## A ban that spares brokers

A ban must not cost a vote, so it lets broker certificates through. A banned member runs its own CA, and could have issued `broker,producer`. No certificate may hold the broker role with a client role, and access lists refuse banned members as well.

## Where the founders' signatures live

Options: keep them beside the cluster file and check them once at set-up, or put them in it and check them at every load. I chose the second. It costs n signature checks a start, and in return an edited file fails at once with a message that says so, in place of a cluster in which every signature fails for no visible reason. The file spells out all defaults. That paid off within minutes: three defaults changed while others were already building on it, and with implicit defaults each such change would alter the fingerprint of existing clusters.

Signatures alone do not stop someone who swaps another member's card before the draft is made, because that member's signature can then be made too. Only comparing the fingerprint by another channel does, and the docs say so.

## Proposals: files or replicated state

A proposal could be a file that is mailed around, signed offline and submitted with 2f+1 approvals. That needs no state, but every member must trust its copy to be current and someone must collect the signatures. We keep proposals in control state. What an approver reads is a difference that its own client computes from the configuration that would take effect, by way of JSON, so that a setting added later cannot be missing from it. Ids are not abbreviated: a proposer can grind two proposals that share a short prefix, show one, withdraw it and offer the other.

Known weakness: approvals are also the proof of key changes for clients that have no blocks. A change that gathered 2f+1 signatures at different times, with a withdrawal in between, was never applied and yet convinces them. (Since closed: see [proving-a-change-of-keys.md](proving-a-change-of-keys.md).)

## A member with new keys could not start

My first loader checked a process's certificate against the cluster file. After a replacement, the new certificate is from a CA that the file has never heard of. Options: skip the check and hope (then a wrong folder fails later and obscurely, and the process does not know its own address), or let the file carry the proofs of changes. The file carries them, outside the fingerprint, and `cluster export` writes it.

That made a second mistake: the loader applied the whole admission rule, and an exported file can hold a ban that has since been lifted, which would have locked that member's clients out for as long as they kept the file. The loader now checks dates only.

A client with only the first file still finds its way. With two of four members changed and a third dead, each such command took 2.1 to 2.3 s, over two runs. So following works, and handing out the exported file is still worth it.

## Renewal

A signal to reload needs a process id and does not reach a client library inside someone's service. Every process polls its certificate file every two seconds instead. The key stays the same, so sessions, which are bound to the key, go on.

## A bug that the docs found

The test that runs the set-up page hung once under the race detector, waiting for `status` to show a replaced broker as voting. The broker's log said that it voted 0.4 s after it started. `status` with the older cluster file had called it unreachable in 19 of 20 tries of a rerun, because its dial failed on the new CA before the client had fetched the new configuration. The page had passed before only by winning that race. A failed dial now counts only if the client is current and that member has not changed since the call began.

## A list of proposals that could not be sent

A proposal may have 512 KiB, a member three of them, and an answer 4 MiB. So three of ten members could make the list too long, and since an approval began by reading the list, nobody could ban them.

A smaller limit on proposals would cap the configuration, and a larger answer would need 46 MiB for 31 members. Pages behind a cursor would make an approval walk through all the large
ones. So the list names every proposal, which is small, and has contents only for a page of them and for one that is asked for by id. The usual list is still one read.

That changes results, so it waits for version 3 of the rules, and the upgrade is itself a proposal. Under older rules an approval therefore waits 5 s for the list, and then goes by the id alone.
The new field is `bytes` and not a message, since a message with a bad inside would fail to parse on a new broker and pass as unknown on an old one.

## A proposal that outlives another

A proposal is a whole configuration, so carrying one used to void all others. Between banks a vote takes days, and any new topic restarted every vote.

Proposals could have become lists of edits. But an edit such as "set the readers" applies to whatever is there by then, so it needs a precondition anyway, and clients, proofs and
history all read whole configurations. So the proposal stays as it was signed, and brokers merge it three ways whenever another is carried. The unit is the subject of the table
that approvers read. Merging single settings would let more survive, but readers and writers of one topic, or age and size of retention, are judged together. A test takes 13 edits
in all 169 ordered pairs, and demands that a survivor makes exactly the table that was first shown.

Three things were not obvious:

- Two new topics, the commonest pair, both claim the next id. Approvers see names only, so the later one is renumbered, with its groups.
- A change of keys is proved to clients by the signed proposal, whose version is now too low: a client that knew the real version of that number would skip the proof. Voiding such
  proposals was the simple way out, but they are the slowest to vote on. The proof therefore holds the merged configuration, the brokers' confirmations cover it, and its keys and addresses must be those that the admins signed.
- A snapshot reopens every request under the current CAs. Approvals under a replaced CA must go in the same step, or no broker could restart.
