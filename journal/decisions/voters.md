# Changing the voters

## The problem

Members were fixed at founding. No bank could join, one that left cost a spare fault for ever, and a hostile one could only be banned, with its broker still sent every event.

## The design

[Protocol](../../docs/protocol.md#changing-the-configuration) has the steps, and [seats](seats.md) what they rest on. `identity/roster_change.go` makes each change, and judges a proposal by making it again. `control/boundary.go` takes the steps, and `broker/roster.go` says when a broker has all history.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What proves a change? | The header of the last block under the old roster, and the ACCEPTs that decided it | f+1 confirmations. They cost a second round, and a stale client would need only f+1 former keys to be misled |
| Is the boundary the block with the last approval? | No, the next. The lock of earlier rules stays, for one block | A leader would have to execute its block before it could write the header |
| Where are certificates kept? | In the folder's `chain`, which a checkpoint waits for | In the hashed state. Honest brokers hold different ACCEPTs |
| Do terms start again? | No. The term rises to the same leader's next turn | Starting again moves the leader at every step, and earlier rules order much by term |
| Which seat does a swapped-in member get? | Its own, which it had as a candidate. So there are 32 seats for 31 voters | The leaver's. Its broker would have to restart just when it is needed |
| Does a removal or a new f wait too? | Yes, for a quorum of the coming roster | Taking force at once, which can leave a quorum that is not up, or too few copies |
| How does code know a candidate? | `MemberAt`, `SeatOf` and `Held` do not, and `RunnerAt` and `PlaceOf` do | A flag to check at each count. Forgetting one would let it vote |
| What does a recovery do to a roster? | It keeps the newest that any signer knows, as with keys | That of the kept block, which would bring a leaver back |

## What it costs

Four brokers on one busy machine, at about 2,000 events a second, went through an admission, a removal, a swap, an expulsion and a refill, with and without stores. No two acknowledgements were over 250 ms apart, no lane moved, and every event was consumed once. Nothing was measured at a higher rate or with a long history.

## Wrong guesses

- The first rules hash the words of a refusal, so better words for an old refusal changed the state. The recorded blocks caught it.
- An expelled broker cannot stop as soon as it executes its expulsion. It may be the only honest one with that block. It stops once f+1 refuse it. A quorum was too many for one that had been down, and knew only an older roster.
- A broker whose rejoin was ordered began to vote before its core had read the new parent and roster. Its first CHANGE then counted for nothing, which nobody saw until a boundary made it cast a second.
- A candidate's vote log is new, so it must have its rejoining ordered before it says that it is ready. Otherwise a restart leaves a voter that needs a quorum of the others.

## Not built

- There is one candidate at a time.
- A leaver that was down until fewer than f+1 of the voters that it knows remain must be stopped by hand.
- A client does not refuse a file that no broker has confirmed for long.
- A candidate's word that it has the history is not checked. One that lies is one of the f.
- A recovery that gives up an admission keeps the member as a voter and a reader of open topics. Its other lists and reading key must be voted again.

## A client that has been off

A client that missed a change trusts former voters, and f liars with one leaver's key pass for f+1. One that can keep no file already asked a quorum before it believed anything. Now so does one whose file has gone unconfirmed for a day. The price is that such a client cannot start to read while more than f brokers are down.

| Where the confirmation is noted | Verdict, by reasoning |
|---|---|
| Nowhere: go by the cluster file's own age | After the first day, no client could restart and read in an outage |
| A file of its own | In the user's folder it would vouch for that user's older cluster files too |
| The time of change of `cluster.toml.newest` | Chosen. The time and the keys that it is about stay together |

A running client notes it each hour, from what brokers have said on its open links, so it costs no message. A change that f+1 brokers show keeps the earlier time, or a thief could freshen a file by showing one true link. A copy of an old file looks new unless its time is kept, so this narrows the hole and does not close it.
