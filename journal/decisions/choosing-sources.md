# Choosing sources

A consumer blames no source for a delay. It adds a spare, and keeps it while sources are late. [Which spare it adds, and which source it drops,](lagging-sources.md) has since changed. One that is itself short of processors waits longer, and asks for fewer frames.

## A spare on trial in place of blame, and one that stays while sources are late

### The problem

With exactly f+1 sources, every one of them can stall a lane. The consumer must get rid of a bad one within about
100 ms, yet 130 workers must not all leave a broker that paused once, and nobody may move when the whole cluster stalls.

Today's rule is under [a standing spare](#a-standing-spare). The sections before it give the steps that led there, and their shuns, lapses and balancing are gone.

### Options

At first only the last was built, and the others failed on paper. Rejecting the third outright was a mistake.

1. **Time each source out.** An idle lane and a stalled cluster look like three dead sources.
2. **Drop whoever lags the others.** A liar signs for an event that does not exist, and the honest sources lag. With two
   liars and one honest source, a vote drops the honest one.
3. **Always keep f+2.** It hides one liar completely, but adds a third to the traffic that already limits the cluster.
4. **Add a spare when a lane is held up, and judge afterwards.** Lag is counted only for events that were then verified,
   and only from the first source that told the truth. If nobody did badly, the newcomer goes.

Dialling a spare when it is needed would put a TLS handshake into the delay, so a consumer stays connected to all
brokers. That also solved a case that I first missed: two silent liars and one honest source that is cut off look
exactly like an idle lane. Only the other brokers' heights give it away.

### The first figures

Simulated time, LAN delays, seven brokers, a 1 ms tick, and one or two of a worker's three sources turning bad together.
The longest that any event or commit waited, in the tests of `internal/client/fetch`:

| Fault | Wait |
|---|---|
| Killed | 3.7 ms |
| Frozen, unplugged, or cut off from the others | 24 ms |
| Withholding events | 23 to 51 ms |
| Withholding vouchers | 73 ms for a commit, and nothing for events |

At full load the tick is 8 ms, which adds 14 ms to the first wait.

With 70 workers, each broker starts with exactly 30. When one goes, the others have 33 to 38. Once it is back it has 7,
11, 19 and 24 after each of the first four seconds, and nobody moves after it has 27 against the others' 30 or 31.
Replacements are drawn by lot, not by load: loads are up to a second old, and everyone would pick the same broker.

600 seeds of random faults, with two liars each, passed. The whole-cluster simulator then found what they had not: a
worker whose commit result was lost subscribed at a new source below the lane's start, after retention had moved on, and
could never get a voucher again. A start that f+1 sources bear out now counts as committed.

### When every source looks late

I had judged lag against a fixed margin, which the simulator's quiet network never tested. Counting spares on real
processes (the clearing scenario at 10,000 events/s for 12 s, on 32 shared cores with a load average near 90) showed
workers swapping sources for nothing. A starved machine makes every source late now and then, and a newcomer's blank
record made it look better than the rest. Now a source is judged against the best one, and a newcomer starts with that
one's record. Two alternating runs of each, too noisy to compare latency:

| Spares tried by 300 workers | For lag or load | For a held-up lane or commit |
|---|---|---|
| Fixed margin | 322 and 1,652 | 624 and 1,322 |
| Against the best source | 18 and 196 | 534 and 1,410 |

The second column stays: on such a machine brokers really do pause for longer than the wait.

### A spare starts at the first unverified event

A lane that was not moving stalled for up to 205 ms, and an orderly handoff paused for 105 ms. Reading the path of a held-up lane gave this sum,
for a 22 ms tick. I did not trace a real stall.

| Step | Before | Now, with blocks 14 ms apart |
|---|---|---|
| Patience | 64 ms, and up to four times that after needless trials | 41 ms, and up to twice that |
| Until the next review | Up to half the patience | None: the timer is set for the deadline |
| The spare's first turn | Up to a tick | None, and none after a handoff |
| Resending uncommitted events first, as paid traffic | Up to 600 ms of the lane | None |

The last was the worst kind of waste. A source vouches only for what it sent, so every spare began at the committed offset, though most are dropped
200 ms later without having vouched for anything.

There were two ways to end it.

1. **Two subscriptions at the new source,** one live and one for the uncommitted range. No stall at all, but one source then has two tracks in a lane, and
   counting it twice would release events on too few brokers' word. Not built.
2. **Go back only when a commit needs it:** when fewer than f+1 sources can vouch, or a voucher is overdue. Chosen. After a broker dies, the
   resending is spread over the workers' commit times.

My first version dropped the loser of a trial at once. Its successor then had to go back at the next commit, with only f+1 sources left, so even a move to
balance load stalled the lane. A loser that still keeps up now stays for that commit, or 2 s at most, and nothing is sent again. The figures below are from before that.

In the runs of [turns by height](delivery.md#deliveries-take-turns-by-block-height), for 300 workers and 15 s:

| | Before | After |
|---|---|---|
| Spares tried | 1,054, 484, 434 | 1,685, 2,194, 2,313 |
| Events resent for each | 75, 85, 79 | 34, 50, 48 |
| Sources dropped as late | 258, 86, 40 | 257, 419, 489 |
| Longest stall in place, ms | 256, 302, 244 | 276, 309, 317 |

So on a machine short of processors the shorter patience tries more spares and gains nothing: there every broker pauses together. With 14 workers at
4,000/s and two liars that forge, withhold, deny or drip, the longest stall was 43 and 60 ms, and handoffs' p99 53 and 81 ms (one run each).

On virtual machines, where brokers pause one at a time, less patience did win. With 5 ms and a tick and a half, in place of 20, p99 at 400,000/s was 101 against
110 to 123 ms and 100 against 107, and the longest stall 80 to 104 against 102 to 203 ms. It now is that, but 20 ms at least. On one contended machine it made no
difference that I could tell: p99 233, 218 and 210 ms against 1,096, 210 and 197.

#### Coming back

On virtual machines brokers sent between 81 and 324 MB/s. The third row above suggests why: any broker is late now and then, each time its workers
shunned it for 10 s or twice the time before, and balancing never moves to a shunned broker. Losing a trial now costs 2 s, doubling only for a source that
fails again soon. And a worker does not leave a source that is merely slow for a broker a quarter above the median load. Neither was measured by itself.

### Trimming the first rules

This was part of the work on [a starved worker](#a-worker-that-is-short-of-processors-asks-for-less-and-blames-nobody). These are counts from the simulated host. The two doublings were switched off in the same run.

| Rule | With | Without | Outcome |
|---|---|---|---|
| Doubling patience after a needless trial: spares in 10 s, with the third source 15, 25 and 35 ms away | 14, 11, 3 | 17, 11, 3 | Deleted |
| Not moving to a broker with a quarter more load than the median | No test or figure depends on it | | Deleted |
| Doubling a shun: stalls that two liars cause in 40 tries | 7 | 17 | Kept |
| Patience follows the best source's queueing: spares in 20 s of random delays up to 150 ms | 4 | 70 | New |
| Patience includes half a round trip: sources in use, with the third 35 ms away | 3.3 | 6.9 | New |

The last was a fault that I was not looking for. The 3 spares in the first row are few only because that worker kept all seven sources for good.
A reader asks for no voucher, so it measures no round trip, and I expect that it still does this.

Queueing is taken from the best source, and one source is honest, so liars cannot raise it. I considered the best source's lag instead, but liars can raise that by sending early.

### A standing spare

With stores and no fault, 300 workers on virtual machines added 3,500 to 27,000 spares in 20 s, and the worst tails went with the most. On those machines any busy
link nearly stops for 200 ms every 10 s, so each member is 100 ms late about a tenth of the time, at random. Blame is useless there, since the next source is no
better. A spare is slow to start, and thousands that start at once make the worst stalls. These are runs of 20 s, in ms:

| Machines and events/s | Rule | p50 | p99 | Worst lane | Longest stall | Handoff p99 | Spares added |
|---|---|---|---|---|---|---|---|
| 78 and 400,000 | Trials, habits and balancing | 33 | 104 | 445 | 387 | 157 | 8,400 |
| | Three sources, patience 100 ms, no habits or balancing | 33 | 127 | 138 | 135 | 93 | 2,100 |
| | The same with a standing fourth | 33 | 92 | 123 | 104 | 56 | 300 |
| 43 and 200,000 | Trials, habits and balancing | 28 | 52 | 117 | 124 | 136 | 1,560 |
| | Three sources, patience 60 ms | 29 | 79 | 100 | 83 | 145 | 880 |
| | A standing fourth | 28 | 49 | 76 | 93 | 67 | 0 |

The fourth source won almost every column. But it costs a third more bytes and checks, which a calm cluster or one crowded machine should not pay. So it stays only
for 30 s after one of the other three was late. One figure for each source, the time for which it has lately been late, replaced the mean lag, the count of
lapses and the doubling shun. Two liars that withhold for half a second in every three now hold a lane up in 2 of 40 tries, against 7 with the shun.

The simulated tests corrected my first version six times:

| I had thought | What happened | Now |
|---|---|---|
| Any late source is reason to keep four | A distant fourth was always late, and so kept itself for good | Only the oldest three count |
| Only lateness beyond the patience need count | A liar that drips 18 ms late stayed just inside it | All that turns and distance do not explain counts towards the rank |
| A source is late until it has caught up | The slowest of four may never catch up, though it is only a few milliseconds behind | It is timed on what it owed when it fell behind |
| With no balancing, the load stays even enough | A restarted broker had none of 70 workers, and the others 33 to 38 | A calm worker returns to the sources that it began with. Each broker has exactly 30 again within 150 s, where balancing gave it 27 in a few seconds |
| Those first sources can be forgiven a pause of 300 ms | A silent liar among them outranked a good spare | They are forgiven 50 ms |
| Queueing can stay a figure of each source | Every newcomer began from the lowest, so churn itself kept the patience short: random delays brought spares in 18 periods of 100 | One average, of each request's first voucher, gives 5 to 7 |

With stores, a worker now starts with the fourth. On 376 machines, 313 workers added 1,365 spares in the first 8 s of load, and about 100 in each 5 s after that. Starting with one gave a p99 of 68 ms against 97,
in one run each that also differed in the budget of signatures. Without stores it still waits for a late source, since one crowded machine would pay for the copies.

A group that takes digests keeps no standing spare. A source that sends only heads must start again whenever the others outrun it, so all four would end up sending bytes.

I had hoped to delete the allowances for delayed brokers, a starved worker, queueing and rationing, and the pause between frames. Rationing has tests that need it. The others I
switched off on real processes: the clearing scenario at 20,000 events/s for 12 s, on 8 cores of a machine with a load average of 80 to 130. Two runs each:

| | Spares added | p99, ms | Lanes lost |
|---|---|---|---|
| All kept | 174 and 264 | 799 and 614 | 0 and 0 |
| No allowance for delayed brokers, a starved worker or queueing | 4,261 and 1,971 | 891 and 3,400 | 0 and 0 |
| No pause between frames | 1,060 and 1,641 | 2,089 and 5,407 | 0 and 34 |

So they all stay, and the code is hardly shorter than it was. I did not try the three allowances one at a time.

### Handoffs

A new owner's first events come under heads that are signed on demand, because a home has no path for a lane that was not open there. They passed for a backlog, with its
patience of 500 ms to 2 s. On the simulated host, one home that stopped for 200 ms just then held a lane up for 213 ms, where a source that stops otherwise costs 27.
A short run of such events now counts as new once a source follows it with a block's head, and the worst pause is 38 ms. My first try had no bound on the run, and
brought spares to rationed workers whenever one source had sent a whole backlog.

That left two cases, which a run on 376 machines with two liars pointed to (its handoffs had a p99 of 594 ms, before either change). A new owner that started on liars who withhold waited 505 ms on the simulated host,
or 1,005 ms if its first spare was the other liar, when the lane's events spanned over 2 s or came to over 256 KiB. So a lane that has verified nothing now has the short patience until there are 2f+1 sources,
and the waits are 25 and 45 ms. The cost is at most f spares for a consumer that starts on cold disks. My first two tries brought spares to rationed workers, because a broker states a generous share until a consumer
has had to wait for it. The rule therefore rests while most brokers say that they are delayed.

The first lane of a new worker still paid the patience and then a spare's first read whenever it began on two liars, and with churn many handoffs go to new workers. So where there is a standing spare,
a worker now has 2f+1 sources until it has verified something. The extra one is added last and so goes first. Taking it from the worker's even share would have starved whichever broker answers last.

### Beside two liars, on 376 machines

In two runs of 3 minutes, lanes stalled for 261 and 425 ms, and workers added 52,000 spares in the first, against 500 with no liar. I expected workers to be going back to the liars. The records showed more than that.

- The liars' relay sent its bundles to all but members 0 and 1. Those two waited over 16 ms for payloads on 11 and 15% of events in the second run. So with five honest members, any pause of a third held lanes up.
- Most spares in the logs were honest members, chiefly those two and member 2, and each was dropped again after its trial of 200 ms.
- At the slowest homes, 1% of events took over 64 ms to gather, but 8% took that long to be sent, and 2% over 128 ms. With no liar the two figures were equal. The difference is old reads, with which every new subscription begins.

So a spare was slow just when it was needed, and went about when it had got going. I modelled that on the simulated host: two liars that withhold, two members late together for 20 to 70 ms about three times a second, and pauses
of up to 250 ms at every member. It gave the same churn, and a trace gave a second cause. One pause of over 320 ms ranked an honest broker with a liar, while a liar's trial of 200 ms ended before it counted as silent, and was partly
forgiven. Workers then tried both liars before the honest broker. These are 7 workers for 37 s, with old reads of 80 ms:

| Rule | Spares a minute for each worker | Time with a liar as a source | Events over 50 ms late | p99.9 and longest, ms |
|---|---|---|---|---|
| Before | 136 | 17.7% | 262 | 82, 102 |
| Up to 2f+1 stay for 2 s after a holdup, unless they rank as always late | 78 | 12.5% | 164 | 71, 102 |
| And for 2 s after two were late at once | 98 | 16.2% | 201 | 71, 100 |
| And none beyond 2f+1 until a holdup is 300 ms old | 72 | 13.2% | 300 | 100, 121 |
| And no going back for a voucher while the lane needs that source | 73 | 13.6% | 307 | 100, 120 |
| The choice below, with trials of 200 ms | 25 | 5.3% | 161 | 71, 101 |
| **The choice** | 14 | 1.7% | 147 | 71, 101 |

One timeout, the patience and 300 ms, now says when a source is *silent*, and three things follow it:

- A trial lasts that long, so a source that withholds is found out before it goes. Each silence doubles its record, so one long pause leaves an honest broker ahead of it.
- Up to 2f+1 sources stay for 2 s after a holdup, unless they are silent.
- Among 2f+1 sources f+1 are honest, so a badly ranked one is added to those only once the holdup has lasted that long.

A test with digests showed one more way back to a liar. Its missing events counted as old ones, so it left with a clean record and was at once due another try. What a source still owes as it goes now counts.

The price is a fifth copy while holdups recur: 4.9 sources on average in that model, against 4.5, and 4.6 against 4.2 with the pauses alone. The model pauses far more often than the healthy machines did.
It did not reproduce stalls of 400 ms, whose homes were also short of processors, and the real runs have not been repeated. When three of five honest members are late, no choice of sources helps.

I had meant to delete rules. Keeping a loser for the next commit looked redundant beside the 2 s, but a group with digests or a backlog has no such stay, and its test failed. Only the trial's own length went.

### A source that is only ahead

A liar can claim an event that does not exist, which holds an idle lane up for ever and brings in every spare. So a claim that 2f+1 sources had not confirmed in a second cost its source its place.
On full links, honest sources are seconds apart. [After an outage](feeding-from-a-home.md#what-the-rest-goes-on), 40 workers dismissed about 16 a second. Each lost all that it had sent ahead, was taken again at once, and sent it anew.
Homes so sent seven copies of each event that was handled. These are runs of one seed, with the events that the group still lacked 16 s after the power came back:

| Rule | Events behind |
|---|---|
| Before | 4,000 |
| No dismissal on a lane that is catching up | 3,300 |
| A source does not count among the 2f+1 while it trails on that lane | 1,400 |
| **Or, in place of that, while it has owed verified events for a second, on any lane** | 1,300 |
| No dismissal at all | 760 |

I had expected the claims to be of old events. Most were of a lane's newest, from the one source that was not behind, so the lane did not look like a backlog. Of 240 dismissals, the third row left 71 and the fourth 4.
Only verified events count, so a source is behind only if an honest one is ahead of it. The price is that a liar's false claim can keep the spares in for as long as an honest source is a second behind.

### Credit

One window for a whole connection can deadlock: three sources fill it with different lanes, and nothing matches. A window
for each lane with "always at least one event" lets 4,096 lanes hold 4 GiB. So lanes get even shares of a budget, a source
says what its next event needs, and the consumer lends room for 32 large events at a time. At first 32 stuck lanes
could keep all the loans, and so stop large events on every other lane. Writing off a loan that is overdue would bring back the
4 GiB. So a second 32 go only to lanes whose last take found nothing: their consumer is waiting, and the loan comes straight back.

## A worker that is short of processors asks for less, and blames nobody

### The problem

With the clearing scenario at 20,000 events/s on too few processors, healthy workers lost lanes. I expected the rules for stalled lanes to be the cause.
In one run on a shared machine 1,010 went for silence, and 198 for stalling. Workers also added about 1,800 spares in 12 s.

A profile of the clients' process put a third of its time in opening frames, mostly their signatures. Credit bounds bytes, and a frame held about three events.
So frames queued at the worker for seconds, with its heartbeats among them, and every copy that was read late looked like a slow source.

### Fewer frames

| Option | Result |
|---|---|
| Credit in frames | Not built. A window small enough to matter costs an acknowledgement for every few frames, and slows a distant consumer that is not in trouble |
| Rarer turns whenever frames are thin | Not built. It lengthens every wait on a machine with time to spare |
| The consumer asks for a pause, by how late its timers run | Chosen. It sends nothing more while all is well |

With the pause switched off in `7445cb9`, on 14 processors with a second group catching up, that group caught up in one run of three, and 0, 171 and 209 lanes were lost.
With it the group caught up in all three, and 46, 52 and 53 were lost. The multiple of 16 is a first guess, and was not tuned.

### Silence

I first made silence count more slowly while the broker was delayed. In those runs 0, 0 and 29 lanes were lost, against 15, 170 and 197 before.
But the starved machine is often only the worker's, so I replaced that rule by a flag in the heartbeat. That was a mistake: the flag alone gave
the 46 to 53 above, mostly for silence. Blocks had also become more frequent by then, so the comparison is not clean. Both rules now apply, up to four timeouts together.
A worker that freezes on a busy machine is therefore replaced after as much as 12 s, where it was 3 s. A killed one is replaced as soon as before.

On 8 processors the clearing scenario still misses its goal. `3737678` had a p99 of 3.1 s, 4.1 s and never, and its report counted 1, 4 and 47 lanes lost, none for silence.
They went for stalling or at a handoff's deadline. `a6ce092` had lost 450 to 642, though beside a second cluster. The servers take 5.8 of the 8 processors, and all 510 clients get the rest.

The same work changed [the rules for choosing sources](#trimming-the-first-rules).

## Sources that are merely slow

I expected two stores that are frozen for 75 ms in every 100 to be much of the tail of `slow-machines.toml`. They are not. On a quiet machine, in one run each at `bb60708d`, the p99 was 70 ms with only those stores slow, and 137 with the relay too.
The rest was the slow workers. Other kinds of slowness were handled worse, because a source got a rival only once it was late half the time. Now it also gets one if it was late in three of the last eight surveys, and four times as much as another source.
These are seven workers on the simulated host, over 12 s:

| Brokers frozen | Before | After |
|---|---|---|
| Three, for 15 ms in 20 | Events were late for 8 s | 2 s |
| Three, for 60 ms in 400 | Late throughout, since no worker left them | Under 1 s |
| Three, for 200 ms in 1,000 | Late throughout | 2 s |
| Three, for 75 ms in 100 | Under 1 s | The same |
| All seven, for 75 ms in 100 | 130 sources added | 28 |
| All seven, for 15 ms in 20 | 25 sources added | 31 |

My first rule went by the time late alone. It left in half a second, but one pause then moved every worker. The gain in the fifth row is from a second change: among 2f+1 sources, none is added that was slow when it was last tried.
A liar that sends early makes the others look slow. But a rival needs a clean record, so each other broker is tried about once a minute.

## A link that is full of small frames

A worker whose link carried half of what it needed went to seven sources, and dropping them did not help, since each had a megabyte queued. Of about 970 events that the link could carry in 6 s, it got 416.
Hanging up on a source that is dropped from a full link made that 772. Frames now also say when they were sent, so that a standing queue shows even where each frame arrives whole. By itself that gained nothing in this test, whose link
moves 16 KiB at a time. Together, it kept the worker at three sources, where it had gone back to four.

## After an outage

With links that carry twice the load, workers still took 4.8 copies of each event after a power loss, and added about 430 spares. These are the seconds until all was normal after an outage of 5 s, for two or three seeds of the `PowerLoss` case:

| A wait is excused while f+1 sources | Seconds | |
|---|---|---|
| Before | 15.8, 18.6 | |
| Are sending, and most brokers are delayed or the lanes are behind, for up to 15 s | 11.5, 15.2 | Two liars could keep lanes behind for good |
| Say that they have more waiting, for up to 3 s | 16.1, 16.5, 15.7 | The word came and went with each frame, and spares doubled. One honest source is often at the end while two are behind |
| Are sending, within three times the length of an outage, for up to 15 s | 10.2, 12.0, 14.1 | One lane was lost |
| **The same, for up to 3 s** | 13.1, 12.9, 13.8 | |

An outage is a time with fewer than f+1 brokers in reach, so no f can cause one. Just after one, a liar that goes on sending can hold a lane up for 3 s longer than otherwise.

## Workers that share a full link

In a run of the worst day, 73 workers shared each machine's link, and delivery collapsed. I modelled seven workers of four lanes behind one link, for 60 s with a rush of 5 s. Most went to six or seven sources before they knew that the link was full. They kept those for 20 s, because with every source behind, some lane or commit rested on each.

These are thousands of events handled, for two or three seeds. The link carries 3.6 copies of the load, which is enough for all 91, or two copies, which is enough for 56. The liars withhold and reorder.

| Rule | 3.6 | With liars | 2 | With liars |
|---|---|---|---|---|
| Before | 65 to 68 | 73 to 83 | 43 to 45 | 42 to 46 |
| As the link fills, all go but the f+1 that have sent most | 90, 91 | 84 to 90 | 53 | 30 to 37 |
| In place of that, a new source starts from the committed offset | 65, 68 | 74, 75 | 45 | 44, 46 |
| Both | 90 | 90 | 53 | 44, 48 |
| And a lane's base credit is 256 KiB on a narrow link | 90 | 90, 91 | 55, 56 | 49, 53 |
| **Those, within the two limits below** | 91 | 81, 88 | 55, 56 | 43, 46 |

Shedding alone did harm beside liars. A liar's successor sent for 20 s, was then asked to vouch for 12 earlier events, and sent everything again. Meanwhile the other two sources ran megabytes ahead, and took two thirds of the link.

Two older tests failed with the fifth row, and set the limits. Liars that drip could have honest sources shed, so it takes f+1 whose frames stand in a queue. And a source that starts early took credit from a commit, so it does that only while one is waiting.

With the brokers' links full in place of the workers', the choice gave 68 and 76 against 57 to 66, but at two copies 36 and 42 against 39 to 45. Waiting 2 s between spares, hanging up on every dropped source, and trying no rival on a narrow link gained nothing clear.

In the real backlog, each machine's workers also dismissed up to 20 sources a second for claims that nobody had confirmed. Those were most likely just the first to reach a lane. Claims of old events now cost nothing within 30 s of a backlog, so a liar can keep the spares in for that long. None of this has been run at full size. Ten real workers on links capped at 11 Mbit/s, for 5,000 events a second, kept every promise and every lane in one run of 15 s.
