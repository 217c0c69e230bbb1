# A participant got a burst of 2 MiB at every relay, whatever its allowance

**How it showed.** One that was allowed 128 KiB a second sent 19 MB in 10 s, by moving between relays.

**Cause.** Its rate followed its allowance, and its burst was that of a voter's guests.

**Fix.** The burst is at most a second of its allowance.

**Tests.** In `TestAParticipantWithASmallAllowanceLacksTheBurstOfAVotersGuests`, all 3,200 KiB passed within 2 s, and now 1,024 KiB do. That is still more than the 384 KiB that rate and burst add up to, probably since a relay takes what it has read ahead on debt. The run on real processes was not repeated.

**Cost.** None at the default allowance. The allowance is still for each relay, as the manual says.

**Found by** a model that tested participants on real processes.

## Each relay keeps its own count

This is now a [stated limit](../../decisions/limits.md#a-second-list). A participant that uses several relays has an allowance at each. `TestAParticipantGainsNoAllowanceByUsingMoreRelays` and `TestAParticipantAppendsItsAllowanceHoweverManyRelaysItUses` are marked.

**An attempt that was undone.** Brokers counted each participant's appended bytes, and relays stopped one that f+1 of them said was in debt. One producer then got 106% of its allowance, where it had got 183%. But an independent tester of stores (a model) ran eight producers on 64 KiB a second, and four ended with unknown outcomes after 30 s without an answer. When the debt cleared, every relay spent a burst, and nothing gave the producers turns. Refused batches could not be counted at all, since a hostile relay could then put an honest participant in debt.

**A second attempt that failed.** Relays only slowed a participant in debt, each to the part of its producers that it had. In simulation some still waited 32 to 39 s, where a round of turns takes 16.

## Producers that waited starved each other

**How it showed.** The test of those attempts also failed without them. Of eight simulated producers on 64 KiB a second, one had no answer in two minutes. On 128 KiB, eight appended a quarter of the allowance.

**Cause.** A producer that waited took its relay for silent, and sent its batches again at the next, which charged for each copy.

**Fix.** A relay paces a participant's bytes as it packs them, reads up to four times as many, and grants each producer at most a second of the allowance. A participant's producer that has left f+1 relays for silence then waits for as long as a round of turns takes.

**Test.** `TestAParticipantsProducersTakeTurnsAtItsAllowance` failed before. The tester's script passed three times of three, with no wait over 20 s.

**Cost.** For 30 s after that, such a producer is slower to leave a frozen relay, by up to a quarter of a second for a usual batch at the default allowance.
