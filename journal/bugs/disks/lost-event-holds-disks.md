# An event that every broker has lost holds all later history

This bug is open.

## How it shows

A quiet topic's event is damaged on every disk. A busy topic then fills the disks, though its own events have expired, and appends stop. Nothing more is lost, and [the members can end it](../../../docs/recovery.md#clients-that-were-left-running) by letting the lost event expire.

## The cause

Chapters leave a disk oldest first, and one leaves only once each topic that still needs it has its extract. An extract is proved whole by its seal, so none can be made while one of its events is missing.

## Why it is not fixed

To let the chapter go would destroy the topic's other events in it, which are sound and acknowledged. A broker also cannot know that no peer which is out of reach has the missing one. So those events must stay, and a broker with a new disk must still be able to fetch and check them. Only two things prove them, and each design loses one.

| Design | Why it fails |
|---|---|
| An extract with a hole | The seal is one running hash over every batch's hash and signature. Those of the lost batch are in no index, so no peer could check the rest |
| The chapter is set aside, and later ones go | Each chapter is proved only by the next. The sound events would be readable, but lost for good with each disk that is replaced |
| Later chapters stay, and only their bundles go | That is safe, but each leaves its summary and 56 bytes an event, so the disks still fill, only later. Repair and the stores would also have to tell such a hole from one that needs filling |

A whole fix needs seals that prove each batch by itself, which changes the formats of chapters and extracts, and could not help history that is sealed already. None of these was built.

## Tests

`TestAnEventThatEveryBrokerHasLostHoldsNoDisk` is an expected failure. `TestAnEventThatOneBrokerStillHasHoldsNoDisk` takes the same steps with one copy left, and passes.

**Found by** the models that reviewed the third release.
