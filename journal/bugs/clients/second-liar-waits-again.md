# Two liars that withheld a backlog cost a worker two waits

**Who found it.** A model, when a change in the timing of messages made `TestLiarsThatBeginToWithholdABacklogAreReplaced` fail. The build before it failed for 5 other seeds of 12.

**How it showed.** Two sources stopped sending a backlog together. The worker added one spare after 2 s, got a few events, and waited 2 s more for the second.

**Cause.** A holdup counted every source that had sent some unverified event as doing its part. A liar that had stopped a little later than the other was such a one.

**Fix.** A source that has sent fewer events than another, and then nothing for 500 ms, counts as lacking. Both a holdup and a race add a spare for it.

**Test.** That test passed for all 12 seeds with the fix, before races were added. It failed with races until they counted the same way.

**Cost.** In a backlog, an honest source that is rationed can bring one more spare beside another that is held up.
