# Judging health from claims that may be lies

`status` must work with no quorum, so it cannot be an ordered request: it is seven unsigned answers, two of which may be anything. An operator who is paged about an honest member because a liar said so will soon stop believing the tool.

The rule: **a broker's word counts against itself alone; anything more needs an honest broker behind it.** A property test draws two arbitrary answers beside each of eleven honest situations, and demands the same problems for the honest five. The options below were weighed by argument, not built.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Who lags? | Distance from the highest height | One liar makes everyone lag | The age of its last executed block, by the median clock. Block time is a median too, and a stalled cluster shows as well |
| | Distance from the (f+1)-th highest | If three honest brokers lag, two liars join them and hide it. Heights also have no unit: the runs below made 28 to 74 blocks a second, and an idle cluster a few | |
| Who is cut off? | f+1 peers say so | Two liars and one honest broker that is itself cut off accuse everybody | 2f+1 peers, which still catches a liar that answers clients and no peer |
| When is the disk full? | The trend of free space | Retention frees space in steps of about a 24th of what is kept, so with a week's retention a healthy disk falls for seven hours at a time | The rate of ordered bytes, and only if retention will not come first or a group stops it |
| Which group holds data? | The one with most lag | Lag inside retention costs nothing | Those short of the oldest expired checkpoint, named by f+1 |

What cannot be had: a liar that behaves counts as a spare fault. The docs say so.

The first trial with three brokers stopped printed 14 problems, with the one that mattered 13th, as "only 0 brokers are sound". The cluster's problems now come first. I kept each survivor's `behind` line: dropping it when too few vote would let two liars hide it.

## Brokers that answer and cannot help

Counting sound brokers was not enough. With one broker's outgoing dials dropped, it kept links to two peers of six, and followed the blocks through them. Four peers did not hear it, one short of
the 2f+1 that fault it. `status` showed two spare faults, `safe-to-stop` allowed two stops, and writes halted. A link also meant only that pings passed, as they do past a disk that hangs.

| Option | Verdict |
|---|---|
| Fault a broker that lacks any link, by its own word | A liar that cuts its links to four honest brokers has `status` report no quorum |
| Drop the broker with the most bad links, again and again | Two liars that name the same honest broker have it blamed |
| Use `doctor`'s limits of 250 ms and 50 ms | Such brokers slow a cluster, but do help. And no list of causes is complete |
| **Count the largest set of sound brokers that all hear each other** | Chosen. It blames nobody, and liars cannot shrink it below the honest brokers' own |

A broker now hears a peer only while that peer's votes and reports keep within 2 to 4 s of its own height. Heights stand still in a stalled cluster, so nobody looks late then. A peer that has just begun to
vote is given that long too, or every restart would show a problem. Brokers of the last release never call a link late, so only their missing links count.

## Metrics

Nothing is counted for each event. Execution sums up lanes and groups once a second of block time, agreement publishes its links at each beat, and the relay at each tick; a scrape reads those pointers. The price is that there are no latency histograms, only the smoothed times that the broker already steers by.

A fixed default port would clash wherever two servers share a machine, and no default would leave most brokers unwatched. So it is the server's own port plus 50. Prometheus 2.34 loaded all 16 rules against a `dev` cluster; with three brokers stopped, a short certificate and a stopped group, the seven that should were pending or firing. The other nine were only evaluated.

## Stopping in good order

I expected to need a drain: tell producers to leave, and wait for what is in flight. But a producer resends through another relay as soon as its connection closes, which is one handshake and one trip, and a drain would add a trip before that. Consumers do the same. So SIGTERM only hands over the lead, which took 3.4 and 4.1 ms in the two logs I read.

Each of seven brokers stopped in turn while it led; 5,000 events/s, 14 producers, 16 workers, embedded relays; runs alternated on a shared 32-core machine at a load average of 43 to 87:

| | Longest gap in acknowledgements at each stop, ms | Worst producer | Worst lane | Median acknowledgement |
|---|---|---|---|---|
| Hand-over | 33 31 43 49 61 59 74 | 144 | 252 | 65 |
| Just exit | 38 50 86 65 90 58 56 | 119 | 172 | 42 |
| Hand-over | 26 30 22 22 21 38 51 | 129 | 207 | 38 |
| Just exit | 80 79 115 104 102 96 96 | 163 | 229 | 72 |

Hand-over shortens the cluster's gap, since followers need not first miss a block. The worst producer and lane are within the noise of the machine.

What really stalls a rolling restart is not waiting. With 210 producers and 300 workers at 10,000 events/s on that machine, a broker took 3 to 8 s to replay and serve again. Stopping the next every 2.5 s regardless left too few sources, and one lane stood for 4.9 s. A profile of a replay had no single cause: reading bundles 20%, checking signatures 19%, executing 15%. So the manual's loop waits on `safe-to-stop`, which counts a broker only once it serves. In the simulator, with that wait, the slowest event of a rolling restart took 10 ms.

## Stores

A store's state is its own broker's word, so it counts against that member alone. `doctor` dials only addresses that the configuration lists. Dialling what a broker names would let a liar aim every operator's machine at any address.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| When is a member with dead stores a fault? | At the first | Its siblings take over in a second, so six stores would make a member six times as likely to count as down | When it has none. Until then the gaps show as missing history, which `safe-to-stop` already counts |
| How is a store named in `safe-to-stop`? | By its address alone | A liar could claim another member's address as its own drained store | By member and address |
| Does `dev --stores` need relays? | No, the embedded ones will do | They take no guests then, so killing one broker would leave its member unable to append | One standalone relay a member |

Two faults showed only on real processes. I had expected a broker to show a store as unlisted once the proposal was applied, but its first answer after that still said `serving`, with 402 blocks about to go missing. A listed store may stop for a restart, so a script that drains would have been told yes, and deleted the folder. The command now confirms that kind of yes with an ordered read of the configuration. And `doctor` dialled stores before it had read the configuration, so with the founding cluster file it knew none that were added later.

Draining 27 MB to a sibling took under a second on one machine, under 10 MB/s of appends, and 115 MB back to the broker's folder took 0.9 s.
