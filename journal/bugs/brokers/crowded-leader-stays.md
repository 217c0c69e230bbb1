# A crowded leader kept the lead when the others were a little late

**How it showed.** On crowded cores, `tallylab audit --with relays,crowding --from 41024` failed at "a leader that is short of processors gives way". That leader is frozen for 30 ms in every 40. It failed in two runs of three on four cores, and had held on sixteen idle ones.

**Cause.** A leader resigns if f+1 others' timers are under a quarter as late as its own. But each sample counts for 5 ms at most, beyond a slack of 1.5 ms. So once the others average 1.25 ms, no leader is late enough, however slow it is. A build that logged these figures showed the leader's rising to 4.8 ms, while the others' stayed between 1.2 and 3 ms.

**Fix.** Each pong has a second figure, in which a sample counts for up to 5 ms more than twice the mean. So one pause counts as little as before, and lasting lateness has no bound. The first figure stays as it was, because it sets the pace of blocks. The leader cannot just compare an unbounded figure of its own with the others' bounded ones, since it would then resign where all machines are as crowded. During an upgrade it does just that for brokers of earlier releases, which can move the lead once round.

**Tests.** `TestALeaderOnACrowdedMachineResignsThoughTheOthersAreALittleLate` and `TestALeaderStaysWhileAllMachinesAreAsCrowdedAsItsOwn`. The audit was not run again on crowded cores.

**Found by** a model that was running the audit, and traced by another.
