# A crowded leader keeps the lead when the others are a little late

**How it showed.** On crowded cores, `tallylab audit --with relays,crowding --from 41024` failed at "a leader that is short of processors gives way". That leader is frozen for 30 ms in every 40. It failed in two runs of three on four cores, and had held on sixteen idle ones.

**Cause.** A leader resigns if f+1 others' timers are under a quarter as late as its own. But each sample counts for 5 ms at most, beyond a slack of 1.5 ms. So once the others average 1.25 ms, no leader is late enough, however slow it is. A build that logged these figures showed the leader's rising to 4.8 ms, while the others' stayed between 1.2 and 3 ms.

**Why it is open.** It costs time, and never an answer. The bound keeps one long pause from slowing the pace of blocks, so it must stay for that. The leader cannot just compare an unbounded average of its own with the others' bounded ones, since every leader would then resign on machines that all have rare long pauses. The cure is a second figure in each pong.

**Test.** `TestALeaderOnACrowdedMachineResignsThoughTheOthersAreALittleLate` is marked.

**Found by** a model that was running the audit, and traced by another.
