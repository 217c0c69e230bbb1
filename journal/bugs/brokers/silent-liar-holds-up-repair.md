# A silent liar held up the repair of history

It cost time, and the run showed no lost event.

**How it showed.** In seed 3101587 at `0a3a2671`, a broker that had jumped to a checkpoint still lacked 1,896 blocks after a minute of calm. Retention was 32 KiB, and one liar never answered repairs.

**Cause.** A fetch tries each peer in turn, so whatever no honest peer supplies is asked of the liar too. A peer's timeout was four times its delay, and each timeout counted as a delay. So silence earned patience, and the waits grew from 4 s to 12, 25 and 30. The other gaps waited meanwhile.

**The fix.** The timeout had to grow, because it closed the connection, and so an honest but slow peer could show its pace in no other way. Now the fetch goes on after a second and the call stays open. The peer is asked nothing more until it answers, or until the connection is closed after 30 s. Only an answer lengthens its timeout. One that drags out a useless answer loses that again, and is left alone for four times as long. Stores do the same, by counting a member's silence from the first pull that it left unanswered.

**What I turned down,** on paper. A short timeout for good would never hear a slow peer that has the only copy. Doubling it, with longer and longer rests between tries, still waits 30 s now and then. Ending a fetch whose gap has expired does nothing for a gap that is wanted.

**Tests.** `TestSilentLiarsHoldUpNoMendingForLong` failed before, and `TestTheOnlyHolderIsWaitedForThoughItIsSlow` guards the other side.

**Found by** a model that did not write the code, with fresh seeds.
