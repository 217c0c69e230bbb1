# A damaged copy of a bundle hid a sound one

**How it showed.** In the simulator's seed 908245, at `cfc89081`, one event could never be read from a member's folders. Both of its stores had filed the bundle, and one copy was damaged. Tracing that found three bugs, of which two harm `recover export`.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| An export left events out, though a store's folder that it was given had them | A read of stopped folders took an event's bytes from the first store that had any. If they were wrong, it failed, even though it had just found a sound bundle at the next store | It takes the event from that bundle | `TestAnEventThatIsDamagedAtOneStoreIsExportedFromAnother` |
| An export stopped with "lane 0 changed on disk while it was read", with or without stores | It reads each event twice. A folder gives nothing more of a bundle once it has found that damaged, so events that it gave the first time were gone the second | Those events are proved anew, from any folder | `TestAnExportGoesOnPastABundleThatIsDamagedInItsLastEvent` |
| A store kept the place of a damaged copy until it restarted | It forgets one when its voter asks about the chapter, and it told of the damage only once. Here it did so in its hello, and the voter had asked its sibling before it accepted this store | Each pass of the scrub tells again of damage that is not yet forgotten | `TestAStoreTellsOfDamageAgainUntilItsVoterHasAsked` |

Each test failed before its fix. The seed passes at `cfc89081` with the first fix alone, and with the third alone. No consumer was affected, since the running store did not give out the copy that it knew to be damaged.

**Cost.** Damage that cannot be forgotten makes the voter ask about its chapter once in each pass. No format changes.

**Found by** the simulator, and the second bug by the model that traced the seed.
