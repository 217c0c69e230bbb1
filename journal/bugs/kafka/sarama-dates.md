# One event from before 1970 gave other events false dates in sarama

**How it showed.** One member appended an event dated 1969. sarama dated the payments behind it in the year 58, with no error.

**Cause.** A Kafka batch gives each timestamp as a difference from a base, for which the gateway took the first event's. sarama reads a negative base as the year 1, and overflows at a difference of more than 292 years.

**Fix.** If any event at hand is from before 1970, the base is 0, from which no event is so far.

**Test.** `TestSaramaGetsTrueDatesBesideEventsFromBefore1970`.

**Cost.** Each record of such a batch is up to six bytes longer.

**Found by** a tester, a model that did not write the code, on real processes.
