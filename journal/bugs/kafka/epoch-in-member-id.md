# Under KIP-848, librdkafka got nothing from a group that was made after the founding

An independent tester of clients (a model) found it on real processes, with librdkafka 2.14. [An earlier fix](kafka-remade-group.md) caused it.

**How it showed.** The consumer joined four times a second in silence, and at last died of `INVALID_REQUEST`.

**The cause.** librdkafka reads an answer's member id up to a zero byte, and the epoch comes next. The group's tag was in the epoch's high bits, so the id grew at each try.

**The fix.** Epochs start near 2^21 and go up by 509, and the tag is their remainder.

**Test.** `TestAnEpochBeginsWithAZeroByteInEveryGroup` failed before, and the finder's script passes.

**Cost.** One membership reaches 2^24 after about 28,000 assignments, and librdkafka should then join again. That was not run.
