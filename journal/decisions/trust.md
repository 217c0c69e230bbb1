# Keys, certificates and proposals

Each member has its own CA, and all that members share changes by a proposal in replicated state. A change of keys leaves a proof for those who have no blocks.

## Founding a cluster, and changing who is trusted

These were settled by argument and then checked by scripts on real processes. None was chosen by measurement.

### What a request's signature covers

The plan named a request by the hash of its certificate and body, and the obvious signature covers the body. But a CA can certify any public key without holding its secret, and a renewal does the same honestly. So a hostile leader could wrap an old body and signature in a second certificate, get a new id, and run the request twice. The author therefore signs the id, which covers member, certificate and body. A test replays a request under another member's CA.

### A ban that spares brokers

A ban must not cost a vote, so it lets broker certificates through. A banned member runs its own CA, and could have issued `broker,producer`. No certificate may hold the broker role with a client role, and access lists refuse banned members as well.

### Where the founders' signatures live

Options: keep them beside the cluster file and check them once at set-up, or put them in it and check them at every load. I chose the second. It costs n signature checks a start, and in return an edited file fails at once with a message that says so, in place of a cluster in which every signature fails for no visible reason. The file spells out all defaults. That paid off within minutes: three defaults changed while others were already building on it, and with implicit defaults each such change would alter the fingerprint of existing clusters.

Signatures alone do not stop someone who swaps another member's card before the draft is made, because that member's signature can then be made too. Only comparing the fingerprint by another channel does, and the docs say so.

### Proposals: files or replicated state

A proposal could be a file that is mailed around, signed offline and submitted with 2f+1 approvals. That needs no state, but every member must trust its copy to be current and someone must collect the signatures. We keep proposals in control state. What an approver reads is a difference that its own client computes from the configuration that would take effect, by way of JSON, so that a setting added later cannot be missing from it. Ids are not abbreviated: a proposer can grind two proposals that share a short prefix, show one, withdraw it and offer the other.

Known weakness: approvals are also the proof of key changes for clients that have no blocks. A change that gathered 2f+1 signatures at different times, with a withdrawal in between, was never applied and yet convinces them. (Since closed: see [another section](#proving-a-change-of-keys-to-someone-who-has-no-blocks).)

### A member with new keys could not start

My first loader checked a process's certificate against the cluster file. After a replacement, the new certificate is from a CA that the file has never heard of. Options: skip the check and hope (then a wrong folder fails later and obscurely, and the process does not know its own address), or let the file carry the proofs of changes. The file carries them, outside the fingerprint, and `cluster export` writes it.

That made a second mistake: the loader applied the whole admission rule, and an exported file can hold a ban that has since been lifted, which would have locked that member's clients out for as long as they kept the file. The loader now checks dates only.

A client with only the first file still finds its way. With two of four members changed and a third dead, each such command took 2.1 to 2.3 s, over two runs. So following works, and handing out the exported file is still worth it.

### Renewal

A signal to reload needs a process id and does not reach a client library inside someone's service. Every process polls its certificate file every two seconds instead. The key stays the same, so sessions, which are bound to the key, go on.

### A bug that the docs found

The test that runs the set-up page hung once under the race detector, waiting for `status` to show a replaced broker as voting. The broker's log said that it voted 0.4 s after it started. `status` with the older cluster file had called it unreachable in 19 of 20 tries of a rerun, because its dial failed on the new CA before the client had fetched the new configuration. The page had passed before only by winning that race. A failed dial now counts only if the client is current and that member has not changed since the call began.

### A list of proposals that could not be sent

A proposal may have 512 KiB, a member three of them, and an answer 4 MiB. So three of ten members could make the list too long, and since an approval began by reading the list, nobody could ban them.

A smaller limit on proposals would cap the configuration, and a larger answer would need 46 MiB for 31 members. Pages behind a cursor would make an approval walk through all the large
ones. So the list names every proposal, which is small, and has contents only for a page of them and for one that is asked for by id. The usual list is still one read.

That changes results, so it waits for version 3 of the rules, and the upgrade is itself a proposal. Under older rules an approval therefore waits 5 s for the list, and then goes by the id alone.
The new field is `bytes` and not a message, since a message with a bad inside would fail to parse on a new broker and pass as unknown on an old one.

### A proposal that outlives another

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

## Proving a change of keys to someone who has no blocks

### The problem

An empty disk, or a client with an old cluster file, must learn whose signatures to believe before it can check anything else.

### First try: the approvals are the proof

Keep the proposal and its 2f+1 signed approvals for ever. I saw that a withdrawn approval still exists, and wrongly judged that harmless, since honest members had
approved the keys.

It stopped being harmless once clients, and the relay inside each broker, began to follow such proofs by themselves. As soon as three honest members of seven have approved, two
hostile ones can sign in secret. If the proposal is then withdrawn or overtaken, they hold a proof of a version that never was. Whoever follows it trusts a key that the members
rejected, and ignores the real version of that number, because trust only moves forward. No test showed this; it came from reading the callers.

### Options (on paper)

| Option | Why not |
|---|---|
| Approvals expire | The follower has no trusted clock for the past, and proofs must last for ever |
| One irrevocable approval a member for each version | Two rival proposals can split the honest members, and then nothing can ever change |
| Keep the deciding block's 2f+1 votes | Each broker holds different ones, so they cannot be in a checkpoint |
| Brokers confirm after the change | If many keys change at once, too few old ones are left to confirm, and the new brokers need the proof to start |
| **Lock, confirm, then enact** | Chosen |

At 2f+1 approvals the proposal is locked. Brokers put a signed confirmation in their reports while the old keys still count, and the block with f+1 enacts it. One of those is
honest, so the change was final. A leader can advance time with one fresh honest report and leave the rest stale, so confirmations are also something that it owes.

It costs a block or two, and forging a proof now takes f+1 broker keys as well as the admins'.

### Revocations do not change the version

At first each revocation was to be a new version. One member could then void every proposal by revoking. Letting proposals survive that means that the version at which one takes
force is not known when it is signed, and an unsigned version lets a liar push a client's trust far ahead for good. So a revocation keeps the version, and configurations are
ordered by version and then by their count of revocations.

A related hole: a vote could ban so many members that fewer than 2f+1 could ever vote again. At most f may be banned.

### Exporting the proofs

`cluster export` was an ordered read. A broker with a new key cannot start without the file, so from the moment of the change, f silent members left 2f voters and no way to get
the file: a stop for good. The simulator never showed it, because a stand-in read the configuration out of the brokers' memory whenever no read came through. A test with
real brokers did. The stand-in is gone, and the simulator's operators now get new keys only by the call that the command makes.

| Option | Verdict |
|---|---|
| Take any one valid proof, as a following client does | A liar has the proof as soon as f+1 brokers confirm, which is before the block is decided. An operator who then retires the old key may take away a vote that the block needs |
| Take the first f+1 answers | f liars and one broker that is behind give a file without the last change |
| **The longest valid chain, once f+1 brokers end at it. Wait up to 2 s for 2f+1** | Chosen. It needs no new message, so brokers of the last release answer it too |

Two things in the broker had to change as well. It learnt its proofs from each executed block, so one that restarted from a checkpoint with no quorum had none to show. And it
showed them before the block was synced, which the ordered read had hidden. It now shows them from the start, and new ones after the sync.

What remains: a new key on an empty disk must rejoin, which takes 2f+1 others. With f silent as well, that is f+1 faults, and calls for a recovery.

## Revoking a key, when certificates are renewed offline

A revocation named one serial number, and each renewal had its own. After `cert renew` and `cert revoke`, a copy of the older certificate still appended.
So did a renewal made after the revocation. The manual told operators to revoke every unexpired certificate, which nobody can list.

| Option | Why not |
|---|---|
| Revoke keys in place of serial numbers | `cert revoke SERIAL` and `Admin.Revoke` are released, and neither the command nor the brokers can get from a number to its key |
| Make the serial number the key's | Two certificates of one CA would share a number, and those already issued would not follow the rule |
| Have `cert renew` ask the cluster | It runs where the CA's key is, which may have no network, and the older copy would still work |

What was kept has two parts. A renewal inherits the last 10 bytes of its predecessor's serial number, and a revocation matches on those. That works
from a number alone, in both directions, and also for a renewal of a certificate from the first release. Given a file, the command also revokes a number made
from the key, which covers renewals that the first release made.

My first layout shared the *first* 10 bytes. Tools such as OpenSSL can number certificates 1, 2, 3, whose first bytes are all zero, so one revocation
would have ended them all.

`cert list` has to ask the cluster, since nothing in the folder records a revocation made from another machine. It uses the broker's certificate, waits 3 s
at most, and says so if it could not tell.

Until members vote for the second rules, execution must match on the whole number, and at first so did everything else: `cert revoke` reported success while an older
certificate went on working. Who may connect is not replicated, so brokers and relays now turn the key away under both rules.

## Rights within a member

Access lists name members, so any of a bank's applications could write all of its topics, and fence another's producer by opening that name. This was settled by argument, and checked by scripts on real processes.

### Where a limit is kept

A list of rights in the configuration could be changed without a new certificate. But it would need a vote or a second kind of revocation, and would show every bank's inner layout to the others.
A certificate needs neither, and already travels with each request and session.

An X.509 extension is the usual place, and the wrong one here: released builds do not read extensions, critical or not, so they would take a limited certificate for an unlimited one.
They do refuse an organisational unit that is no role. So a limit is a unit, which also lets OpenSSL issue one with `-subj` alone.

### What is not named

If each kind were unlimited until named, `--topics payments` would still let a producer take over any other's name and cursor, and `--groups` would leave a reader every topic. So a limited certificate has only
what it names. A group could imply its topic, but a group can be made again on another topic, and the certificate would follow it there.

### Older rules

The first plan was to refuse limits while parsing under older rules, exactly as the old build does. But a client parses its own certificate under the rules of its cluster file, which stay those of the founding
after any upgrade. So parsing always reads limits, and admission refuses them. The first rules order a request before they refuse its author, which would have made a block valid for new builds only; a limited
certificate is the one exception to that.

## Keys held elsewhere

Every key was a file, and `cert issue` made each holder's key on the CA's machine. These choices were made by argument, and checked against a real `ssh-agent` and OpenSSL. No hardware token was at hand.

### Reaching a token

PKCS #11 needs cgo, which would end the static build. A command to run for each signature would be a protocol of our own. An SSH agent is already in front of most tokens, and for Ed25519 it signs the
message as it is, which is all that X.509 and TLS need. FIDO keys look like the obvious token and do not work: they sign a counter and a hash of the message.

The reference to an agent's key could have been a new setting. It is the content of the key file instead, because the CA's key has no settings file, and one function already turns such a file into a signer.
A client checks at load that the agent holds its key. Otherwise every handshake fails, which looks like an outage. A member's folder does not, so that `cert list` needs no token.

### Requests

`cert sign` ignores the roles in a request. Honouring them would make the signer's default the requester's choice.

### Changing a CA

The only way to a new CA was to replace all of a member's keys, which stopped its broker and all its clients at once.

The old CA could have signed the new one, with no vote. But then the old key would stay the root for ever, and every request would carry a chain. So the configuration names one former CA beside the present one.
An end date for the overlap would save the second vote, but would stop a broker on a day when nobody is looking, and clients that follow proofs have no agreed clock.

Three traps shaped the rest:

- Revocations were cleared with the CA. In an overlap that would have revived every revoked certificate, so they are kept while any issuer is.
- A certificate from a CA that is not yet voted in would stop a broker at its next start. So the folder signs with whichever CA its cluster file has in force.
- A process could check a renewal against the configuration that it has learned, and would then run well until a restart months later found its cluster file too old. It reads that file again instead, and takes up only what it could start with.
