# A report lists all that is pending, and a block is only reports

## The problem

The first design had each report list the bundles that were newly synced. Working through it showed three costs: a broker
must send everything again after each reconnect and leader change; the leader must keep, and bound, a history of every
broker's reports; and a block must carry both a list of bundles and whichever reports happen to cover them, which followers
must match up.

## Options (on paper)

1. **Incremental reports.** Smallest messages, with the costs above.
2. **Hash-chained bundles, reporting only each stream's tip.** Smallest of all, but five brokers rarely have the same tip, so
   a block needs the links between tips as well.
3. **Each report lists every synced, unordered bundle.** A pool keeps one report a broker. Nothing is ever resent. A block lists
   no bundles: every broker derives them from its reports, so a leader has nothing to get wrong but leaving reports out. Chosen.

At 7,000 bundles a second, each pending about 10 ms, a report holds about 70 hashes: 2 KB. Over long distances it would grow
with the delay, so relays space their bundles further apart as more are outstanding.

## A flaw found on the way

With one report a broker, a liar can tell the followers that it holds a bundle, completing a quorum, and then send the leader
a newer report without it. The followers' timers run, their evidence looks stale to the leader, and an honest leader is
deposed. So a block may carry several reports of one broker, and the leader must use forwarded evidence as it is.
