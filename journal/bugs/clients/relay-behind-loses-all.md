# A relay that was behind lost all its producers at once

**How it showed.** `TestBacklogsDoNotAllGoToTheFirstRelayThatIsThroughItsOwn` failed after a change of timing, and had failed three seeds of six before it. A backlog took up to 10 s and 122 moves, where 5 s and 20 suffice.

**Cause.** The first relay through its backlog took on more producers than its link could carry. It then called itself slow, so all of them left, and put the next relays behind in turn.

**Fix.** A relay that has siblings, and is behind, does not call itself slow to its own member's producers. It hands them over by degrees. [The beat's entry](../../decisions/one-beat.md) has the option that failed.

**Test.** The same, which now passes nine seeds of nine.

**Cost.** None was measured.

**Found by** that test.
