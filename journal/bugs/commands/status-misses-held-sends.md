# `status` said nothing of sends that wait for room

**How it showed.** While short disks held a member's sends, only `topic describe` said so. A hold for a stopped group showed as that group's `retention` problem, which does not say that sends wait. The other holds showed as no problem at all.

**Cause.** The holds were in a topic's description, and not in the figures from which a broker makes its status.

**Fix.** The figures list each topic whose sends wait, for all or for some members. `status` has a problem of the kind `held` once f+1 brokers agree, and so have `doctor`, the console and the metrics. No root covers the figures, so execution is unchanged.

| Option | Why not |
|---|---|
| Have `status` describe every topic | That takes a question for each topic, and the metrics would still miss it |
| Put it in each broker's own list, as a `disk` problem | One liar could then blame any member |

**Tests.** `TestAHeldBackTopicTakesItsWaitingEventsOnceItsGroupHasGone` now asks `status`, and fails without the fix. `TestOnShortDisksListsOfLanesStopTheWriterThatAddsThemUntilThereIsRoom` checks the figures for one member's hold, and `TestStatusNamesWhoseSendsWaitForRoomAndLiarsAddNobody` the judgement.

**Cost.** A hold shows up to a second late, and only once f+1 brokers have this release.
