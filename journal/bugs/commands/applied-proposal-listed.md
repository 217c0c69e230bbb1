# `status` listed a proposal that had been applied

**How it showed.** For about a second after a vote, in one of five.

**Cause.** A broker answered from figures that it sums up once a second. A vote's result also needs only f+1 brokers, and as many others may not have executed it.

**Fix.** A broker takes the open proposals from each block, before it gives any result of that block. A proposal is closed once f+1 brokers that have executed more than those that list it do not.

**Tests.** `TestStatusListsNoProposalThatHasBeenApplied` failed before. `TestAProposalIsClosedOnceEnoughBrokersHaveExecutedThat` has the second cause.

**Cost.** A short list is made for each block while a proposal is open.

**Found by** a model that did not write the code, on real processes.

## A member that had approved was still awaited

`status` had once named a ready member under `AWAITS`. The record of that is gone, but the same cause would do it: an approval's result needs only f+1 brokers, and as many others may not have executed it. One rule now judges both. `TestAMemberIsNotAwaitedOnceEnoughBrokersHaveExecutedItsApproval` fails without it.
