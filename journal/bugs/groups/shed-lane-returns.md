# A shed lane returned to its slow worker, and could not leave for 20 s

**How it showed.** The case "one lane that outruns its calls" of `TestAWorkerShedsOnlyTheLanesThatItsHandlerCannotKeepUpWith` failed at `56c6b4ce` and passed at `ebd4e07d`, with the same seed. The first failed 2 seeds of 20, and the second none of 40.

**Cause.** Both commits move the lane alike. It gets 50 events a second, of which its worker handles 33.

| At | The lane |
|---|---|
| 3 s | Is shed for load |
| 24 s | Returns for balance, since its worker's rest of four stall ages is over |
| 44 s | Is shed again, since a lane that outruns its calls may be shed only once in eight stall ages |

It is 8.9 s late by then, though the other worker has room. Both are of one member, so no stall rule moves it. No event is lost or repeated. The released rules have the same two limits.

That test stops its load at 33 s, and allows 5 s to drain. The backlog then takes about that long, so small changes of timing decide it. Its pass at `ebd4e07d` shows no fix, and it may fail again.

**Fix.** That test did fail again, once producers kept one beat. Under the seventh rules, a rested worker is given the lightest lane that is free to move for load again, and one that was shed lately only if its giver has no other. So the lane that it shed stays away until it could leave again at once.

The other way was to let a lane that came for balance leave at once. I did not try it, since it would give up the limit that keeps a lane which is too much for anyone from going round all workers.

**Test.** `TestALaneThatReturnsToAWorkerThatIsTooSlowForItIsShedAgainInTime` failed before. It and the older test are unchanged.

**Found by** a tester, a model that did not write the code.
