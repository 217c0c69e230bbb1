# With two members away, a restart stops answers for over ten seconds on crowded cores

**How it showed.** Seven members had up to 20 ms of delay each, and shared four crowded cores. While two were frozen or dead, others were restarted. Calls then took 12 to 35 s, where the random rounds of faults allow 8 s from when the five are up. Nothing was lost. In tracing it, one run of three failed, with 11 s.

**Cause.** Three waits follow each other, and each grows with the delays that brokers measure.

| In the run that was traced | Took |
|---|---|
| The restarted brokers wait three timeouts before they trust their vote logs | 5.1 s |
| A leader is chosen, and they execute a first block | 2.6 s |
| Their relays open new streams, and producers send again | 2.5 s |

The first wait is the longest, and is meant. A broker cannot see that its disk is old, so it trusts its log only once the others have shown that they cannot decide without it. It skips the wait if every broker has answered, which never happens while one is away. A timeout is at least one and a half of a quorum's worst round trips, which may each count for 2 s. So on starved cores this wait alone can pass 9 s.

**Why it stays.** A shorter wait would let a broker that was rolled back vote while the others could still have ordered its rejoin, and so would trade safety for time. A run that passed, on the same cores, took 1.8 to 3.2 s after a restart or a cut.

**Found by** a model that was running random rounds of faults, and traced by another.
