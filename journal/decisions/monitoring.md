# Health, stages and the console

Operators must see what is wrong without trusting any one broker, and without adding load to a cluster in trouble.

## Judging health from claims that may be lies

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

### Which configuration it is judged by

A command starts from its cluster file, and reads the present configuration once f+1 brokers say that it has changed. `Status` did not wait for that read, so it judged by the file unless one broker's handshake was slower than an ordered read. It then missed a private topic without reading keys, and listed the stores of the file. A script that polled `status` for that problem hid this: it needed 371 tries in one run, and failed in another when a minute's tries all lost the race. The topic itself was private throughout.

Now the poll stays open while the client knows that it is stale, up to the 2 s that a silent broker gets, and the script needs one or two tries. Reading the configuration first would have cost every call an ordered request, and `status` must work without a quorum. When no quorum can give the configuration in time, the file still serves.

### Brokers that answer and cannot help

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

### Metrics

Nothing is counted for each event. Execution sums up lanes and groups once a second of block time, agreement publishes its links at each beat, and the relay at each tick; a scrape reads those pointers. The price was that there were no latency histograms, until [the stages were timed](#timing-each-stage-of-an-events-way).

A fixed default port would clash wherever two servers share a machine, and no default would leave most brokers unwatched. So it is the server's own port plus 50. Prometheus 2.34 loaded all 16 rules against a `dev` cluster; with three brokers stopped, a short certificate and a stopped group, the seven that should were pending or firing. The other nine were only evaluated.

Prometheus 2.42 later scraped seven voters, 14 stores and seven relays, and found series for all 22 metrics that the 20 rules name. Reading the rules against those series showed one fault: `TallylogHistoryNotFilling` compared a gap with that of 30 minutes before, which is usually none, so any new gap raised it at once. The gap must now have lasted throughout.

### Stopping in good order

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

### Stores

A store's state is its own broker's word, so it counts against that member alone. `doctor` dials only addresses that the configuration lists. Dialling what a broker names would let a liar aim every operator's machine at any address.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| When is a member with dead stores a fault? | At the first | Its siblings take over in a second, so six stores would make a member six times as likely to count as down | When it has none. Until then the gaps show as missing history, which `safe-to-stop` already counts |
| How is a store named in `safe-to-stop`? | By its address alone | A liar could claim another member's address as its own drained store | By member and address |
| Does `dev --stores` need relays? | No, the embedded ones will do | They take no guests then, so killing one broker would leave its member unable to append | One standalone relay a member |

Two faults showed only on real processes. I had expected a broker to show a store as unlisted once the proposal was applied, but its first answer after that still said `serving`, with 402 blocks about to go missing. A listed store may stop for a restart, so a script that drains would have been told yes, and deleted the folder. The command now confirms that kind of yes with an ordered read of the configuration. And `doctor` dialled stores before it had read the configuration, so with the founding cluster file it knew none that were added later.

Draining 27 MB to a sibling took under a second on one machine, under 10 MB/s of appends, and 115 MB back to the broker's folder took 0.9 s.

## Timing each stage of an event's way

### The problem

When a run collapsed, the report gave one latency and each server's cores. No metric showed a pace or a window, and clients dropped
the reason for leaving a relay or source. Flow control could not be redesigned without seeing where events wait.

### Options

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Timestamps that travel with events | They change the wire format, and compare clocks of different machines |
| Prometheus histograms in each part | Every client would link that library, and an observation cannot stand for many events |
| Counting bundles, blocks and frames | Slow blocks hold more events, so those means would not add up to an event's latency |
| **One set of measures on each loop, weighted by events** | Chosen |

Every part already has a loop, which gives it the time. The loop now gives it the measures too, so no part needed new wiring, and the
simulator runs the same code. A queue keeps one count and one mean time of entry. That keeps the sum of its events' waits exact, and
smooths the tail. A stage ends with something that happens to the event, so it outlives any controller. A gauge is declared beside its
controller, and is deleted with it.

The producer is the exception. An exact wait would need the clock at every `Send`, so a batch counts with its first event's wait.

I first ended `handler_wait` when the worker took events from its fetcher. Reading the runner showed that it may hold them after
that, behind `MaxBatch` and `MaxCalls`. The stage now ends at the call.

### Do the stages add up?

All runs had seven brokers and 14 relays on one machine of 32 cores, which other work kept at a load of 50 to 185.

| Run | Sum of the stages | Mean latency |
|---|---|---|
| 2,000 events/s, 14 producers, 20 workers | 59.2 ms | 60.9 ms |
| Clearing at 5,000 events/s | 770 ms | 729 ms |
| 6,000 events/s on two cores, collapsed | 10.4 s | 14.0 s |

The sum can be too high, since it takes the mean over all brokers and events wait only for the quicker ones. It is too low in a collapse.
No stage times a socket that is not read, or a lane without an owner. In the simulator, where hops take a known time, a test holds the sum to within 2%.

The first run already showed something: 35.8 ms of its 60.9 were `order_wait`, at 26 blocks a second, and agreement took 9.7 ms.
In the collapsed run no broker lied, yet consumers dropped a source 205 times because no other had confirmed its events.

### What is full

Cores used say little on a shared machine: in the collapsed run each broker used about 0.17 of one. The kernel's count of time spent
waiting for a core is direct, and was 97% there. A disk that syncs in groups is nearly always writing (84% in the second run, where `sync`
was 6% of the latency). So the report calls it full only if that stage is long too.

### Cost

`go test -bench . ./internal/host/measure` gave 154 ns for a stage with both clock readings, 154 ns for a loop's turn, and 35 ns for a
lane's part of a frame, with no allocation. `BenchmarkThreeCopies` in `fetch`, as the median of three alternating runs:

| Events in a frame | Before | After |
|---|---|---|
| 1 | 5.8 µs | 6.4 µs |
| 10 | 18.7 µs | 17.7 µs |
| 400 | 495 µs | 475 µs |

The last two differences are noise. In profiles of the second run, the measures together with all of the loops' clock readings,
old and new, were 0.2% of a broker's samples and 2.9% of a load process's.

## The console, and how it ships

### Who asks the cluster

Describing a group is an ordered request: every broker verifies and executes it. Three ways to feed the page:

| Way | Why not, or why |
|---|---|
| Each visitor's refresh asks the cluster | Ten open tabs in an incident would cost ten times the requests, just when the cluster is short of them; and charts would start empty in each tab |
| Scrape the brokers' metrics | They are each broker's own word, on loopback, and no member should have to open them to another |
| One watcher, and visitors read its memory | Chosen. Load is fixed, and a new tab gets ten minutes of chart at once |

A cluster may have 256 groups, so the watcher keeps 8, dropping the one shown longest ago. None of the losing ways was built or measured.

Brokers, evidence, the configuration, lanes and history are asked in separate rounds. `Status` needs no quorum and the rest do, so one round would blank the brokers exactly when someone needs to see which are down. The browser test stops two of four brokers to hold that.

History has no cursor that advances while nothing happens: resuming after the last entry's height would search ever more commits in a quiet group. So each read starts at a time, and replaces the entries from that time on. A property test cuts reads off at random and checks that none is lost or doubled.

With 7 brokers, 512 lanes, about 42 workers and 3,000 to 7,500 events/s, on a shared and overloaded machine, the console used 4 s of CPU in 247 s and 165 MiB resident, and one view was 97 KB. It was not measured at full load.

### Text that members chose

Escaping by hand fails at the one place that forgets. The page builds nodes instead, and its policy requires Trusted Types while allowing no policy, so `innerHTML` throws; the browser test checks that it does. Inline styles are forbidden too, so colours are set through CSS custom properties.

There is no login, though the console later came to [ask the kernel who is calling](kafka.md#who-may-use-a-gateway-without-tls). A token in the URL would also keep out the machine's other users, but it breaks links from runbooks, and the page shows no payload. Against other sites there are two checks: the Host header (rebinding) and `Sec-Fetch-Site`.

### What looking at it changed

- The first screenshot said "Healthy" from the brokers alone, and would have said so with every lane late. The verdict now counts late lanes.
- The age chart saw-tooths between 0 and 0.5 s under steady load, since the group keeps ages to half a second. That is why the map's first step is 1 s, and the docs say so.

`docs/console.png` is of `tallylog dev --stores 2` with one store killed, and workers written to fail in two lanes.

### Finding one lane, worker or store

The first page could not answer "why is lane 137 late?". It had hovering only, and at 4,096 lanes the 2 px gaps between squares were wider than the map.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| How is a map drawn? | An element a lane | 8,192 nodes to compare each second | One SVG path a colour. A press is turned into a lane by its place |
| Where do details go? | Above the maps, or beside them | The map moves under the finger, or is covered at 1,024 px | A panel at the foot of the screen |
| Where do one lane's moves come from? | A query for each visitor | Visitors would add load | 16,384 are kept, and filtered for the address. The old 1,024 did not hold one grant of 4,096 lanes |
| How does selected text survive? | Changing only the nodes that differ | A selected age differs every second, and rows move | That part of the page holds still, with a dashed outline |
| How is a group with a long stall age seen to be late? | A new field in the brokers' status | Brokers of the last release would not send it | One unwatched group is described each second |

Rejections from before the console started were shown as "None". Nothing indexes them, so a search reads every commit on its way. I first gave the searches the 5 s of an ordinary round. On a machine at a load of 230, a cluster with 12 minutes of history at 300 events/s then never got past the first 10 minutes. They now run apart, one at a time, through 10 minutes, 2 hours, a day and everything, with a minute each. The page says since when a list is whole.

The first look at stores showed those of a dead broker in red, as "not connected". Nobody knows their state, so they are grey.

The browser tests press real coordinates, and a live page may move between measuring and pressing. So they pause the page in the same step in which they see the state that they wait for.

### Shipping

nfpm and a 40-line script, not goreleaser: all that was needed beyond `go build` and `tar` was the `.deb`. The version comes from Go's own stamp of the git tag, so `go install` and the release agree with no linker flags.

The package restarts nothing on upgrade, against Debian's habit. Unattended upgrades at three members in one minute would take the quorum away.

No test machine runs systemd as its init, so the units are checked by `systemd-analyze security` and by running their command lines. It scores the broker 1.4 of 10. The sandbox itself has never confined a running broker; the nearest check was one `strace` of `dev` carrying 1,000 events, whose 62 kinds of system call are all inside the filter.

Running the install page's steps found a real fault: `setup finish` opened `ca.key` without using it, so the broker's machine would have needed the one key that the docs say to keep off it.
