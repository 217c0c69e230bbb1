# Wrong clocks erased an archive, and made its reads skip events

**How it showed.** Clocks that were 40 days fast for eight seconds had the archiver delete steps that were a minute old. After clocks had been two minutes slow, `consume --archive --since` silently lacked events.

**Cause.** Archives went by raw dates. Brokers know where block time has jumped, and heads did not.

**Fix.** From the sixth rules, brokers attest those jumps with a head's seal. Look-ups use the brokers' own code, and ages leave the jumps out. For a head without them, [the archiver asks](expired-steps-stayed.md).

**Tests.** `TestAJumpOfAllClocksExpiresNothingFromAnArchive` and `TestAnArchiveFindsATimeAsBrokersDoAfterClocksWereSetBack`.

**Cost.** Until the vote for the sixth rules, reads still go by raw dates. An outage does not count toward an age. Brokers remember only the 32 largest jumps forward, so the smaller ones do count.

**Found by** an independent tester of clients' records (a model).
