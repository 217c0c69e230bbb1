# Three rare seeds, and two ways to lock a member out

Of 39,367 seeds, three failed with no disaster in them. Each was traced on the commit that it failed on.

**A report that the disk did not back** looked like lost data, and was not. The bundle was synced at 9.242 s, a block closed its stream at 9.246 s,
and the broker freed it and wrote a checkpoint. Its report at 9.256 s still named the bundle, because intake told agreement only when it held more.
Telling it at every block would still race with the next report. So agreement now leaves out what its own state has passed, and that state has
each block before intake does.

**A gap in a whole history** came from the scrub. It kept a chapter's places across a refill, and then found a bundle missing from the old places. Reopening
the chapter in the scrub alone would leave the same race to every reader, so a failed read now looks at the current places before it notes a gap.

**One version of a group with two contents** spanned the upgrade. A worker without lanes left at height 56, under the first rules, which kept the version.
The check could have skipped that pair. Raising every version at the upgrade took one line, and keeps the promise for every description after it.

With their fixes, the last two seeds gave the same log up to the failure, and passed. The first fix changes reports, and so the whole run.

## A new CA alone

Such a broker is out until it has an exported cluster file, and was not counted among those awaited.

| Option (on paper) | Verdict |
|---|---|
| Await its next report | Its broker key is unchanged, and links are checked only twice a second, so a report from just before it is cut off would count |
| Await its rejoin | A broker may start without one, and would be awaited for good |
| **Refuse a new CA without a new broker key** | Chosen. A new card has both anyway |

A new address alone needs no exported file, so it is not awaited.

## A thief with all of a member's connections

A test over TLS showed that a worker's key could use up its member's connections and so keep out the admin. The member's budget of unhandled frames was shared in the same way.
Closing a connection of the key that has most would mend only the first. An account of their own for a member's admins mends both. The price is that a hostile
member has two accounts on the channels that admins may call. Its rates are still charged once.
