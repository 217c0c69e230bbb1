# An event that every broker has lost holds all later history

This bug is open.

## How it shows

A quiet topic's event is damaged on every disk. A busy topic then fills the disks, though its own events have expired, and appends stop. Nothing more is lost, and [the members can end it](../docs/recovery.md#clients-that-were-left-running) by letting the lost event expire.

## The cause

Chapters leave a disk oldest first, and one leaves only once each topic that still needs it has its extract. An extract is proved whole by its seal, so none can be made while one of its events is missing.

## Why it is not fixed

To let the chapter go would destroy the topic's other events in it, which are sound and acknowledged. A broker also cannot know that no peer which is out of reach has the missing one. A safe fix keeps that chapter and frees later ones, so that the catalog, repair and the stores must all tell a hole that retention made from one that needs filling. That was not built.

## Tests

`TestAnEventThatEveryBrokerHasLostHoldsNoDisk` is an expected failure. `TestAnEventThatOneBrokerStillHasHoldsNoDisk` takes the same steps with one copy left, and passes.

**Found by** the models that reviewed the third release.
