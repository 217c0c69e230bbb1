# Where the documents promised less than the brief

A model that compared the brief, the promises and the manual listed 34 differences. The rule is to make the stronger statement true, unless that is impossible, or the weaker one holds only where a user asks for it by name.

Most are other rows seen from the documents' side. "Open" means that [the known issues](../docs/known-issues.md) have it. Where this table says that a choice is the user's or the design's, that is the judgement of the model that wrote it. An independent checker (a model) has read the table. D7's goal, D8, D10, D23, D25, D27, D31 and D34 are open, and have neither a marked test nor a file of their own.

| Row | The difference | State |
|---|---|---|
| D1 | An event is lost if its f+1 honest disks are destroyed | The brief promises only crashes and restarts of the rest. A lane that waits for stores does so only where members list stores |
| D2 | Producers can be delayed or refused | A leader can no longer [shut out a member](bugs/brokers/descriptions-excuse-censorship.md), and a missing relay [fails the check](bugs/commands/check-fails-for-relays.md). Refusals and unknown outcomes under overload are open |
| D3 | With `copies = digest`, one broker sends the bytes | Asked for by name |
| D4 | Some reads need a quorum | Fixed [beside a laggard](bugs/clients/read-beside-a-laggard.md) and [after a missed split](bugs/clients/split-missed-without-quorum.md). A client with an old file and a restarted broker wait, since they could otherwise answer wrongly |
| D5 | Events can be skipped | `allow_skips`, digests, rejections, votes of loss and own groups are asked for by name. The Kafka cases are open. A hostile worker can still commit an event and do nothing with it, which no broker sees |
| D6 | `ErrHistoryLost` was missing from two comments, and the gateway stops after any recovery | The comments have it. The gateway's stop is open |
| D7 | A group that never catches up, and the goal of 40 ms | See [the collapse](bugs/groups/collapse-after-a-backlog.md). The goal is one of speed, and is still missed |
| D8 | Lanes also move for silence, slowness and stalling | Those lanes must move, or a bad worker could stall the stream. A handoff that has begun is still never called off, which is open |
| D9 | Healthy workers can lose lanes or sessions | Open |
| D10 | A hostile owner can delay a lane for up to 20 stall ages | [A pause in events](bugs/groups/floods-and-pauses.md) no longer adds to it. The 20 for a busy lane is open |
| D11 | A flood moves an honest owner's lane | Open |
| D12 | A write that has left the client fails as unknown | A client that hears nothing cannot tell whether its write or only the answer was lost. To call it refused would be a wrong answer |
| D13 | Clients stopped with `ErrDenied`, and one lost disk beside f silent members stops the cluster | The first is fixed. The second is f+1 faults |
| D14 | An unseen rollback may vote twice | Open. See [the fork](bugs/recovery/unmarked-disk-fork.md) |
| D15 | Full disks refuse joins and commits | Open. See [small disks](bugs/disks/small-disks-still-stop.md) and [results](bugs/disks/no-room-for-results.md) |
| D16 | A silent proxy is noticed after 10 to 35 s | Open. See [the proxy](bugs/brokers/silent-proxy.md) |
| D17 | A silent link between stores cost 1.8 s | It [now costs](bugs/brokers/cut-sibling.md) about 1.1 s, which is still over the second that is promised, so it is open |
| D18 | A drained store held its member's only copy | Refuted: the simulator's check was wrong |
| D19 | A recovery fails if no checkpoint is proved | A leader can no longer [prevent the proof](bugs/brokers/leader-proves-no-checkpoint.md). [Copies of running folders](bugs/recovery/live-backups.md) are open |
| D20 | Retention does not wait for own groups, or in a deleted topic | Both are asked for by name |
| D21 | A recovery can lose a revocation | Under the sixth rules it keeps those of the members that sign its plan. Others must still be repeated, which is open |
| D22 | A participant has one reading key | [Fixed](bugs/keys/participants-one-key.md) under the sixth rules |
| D23 | Proofs wear out, and disclose more than their event | A replaced key may have been stolen, so it cannot go on counting. What a proof discloses is open |
| D24 | `status` was wrong about relays, history and proposals | Fixed |
| D25 | There is no way back from versions 1 to 3 | The manual promises a way back only to the last release. That is neither shown impossible nor asked for, so it is open |
| D26 | Kafka records can be doubled or reordered | Fixed in part, and the rest is open |
| D27 | Nothing has run on 1,000 machines | Still so |
| D28 | Two comments counted members where voters are meant | Fixed |
| D29 | An own group passes an event with no vote | Asked for by name, and the guarantees say so |
| D30 | Archives' claims are only their members' words | An honest archive is now among those waited for, and reads a step back before it goes. Its steps outlast `archive_age` while a voted group needs them |
| D31 | An index or head may be false or old until it is verified | Open |
| D32 | A producer keeps f+1 voters | The safer promise was already the documented one |
| D33 | A site's loss delays the others | Open |
| D34 | The manual lacked some thresholds | It has them now, but for the quarter by which other reading may slow new events. A costly private event still holds a lane for about a second, and not half of one |
