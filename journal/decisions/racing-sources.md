# Racing sources in a backlog

A consumer with a backlog keeps f+1 sources. Now and then it adds a broker that may be quicker, and keeps those that get furthest. This replaces the patience that followed from brokers' stated shares.

## The problem

After 5 s without power beside two liars, 300 workers on 268 machines were level after 14 to 24 s, or never. A late worker kept the sources that had answered first, and went at the pace of the slowest. Its waits were excused for 3 s after an outage, for 2 s in a backlog, and for as long as the brokers' shares explained them. So one store's link was full while others were half idle.

Where waits did run out, the opposite happened. In a backlog at 660,000 events/s, each worker added a blind spare about every 1.5 s, and took 4.3 copies from links that were full.

## The rules

They hold while a consumer is *short of room*: it has a backlog, an outage has just ended, or its link has lately been full. Most brokers' word that their links are full counts too.

| Rule | Why no f brokers can spoil it |
|---|---|
| Each status states the member's delay of new events. The consumer's own delay is its worst source's, or half its longest wait for copies | A source that states none still shows in the wait |
| At each survey it draws a bar below seven tenths of that, less 100 ms, and takes any idle broker that is under the bar | A liar that states no delay is one draw among those. The odds go with the gain, so a group does not move all at once |
| It takes as many rivals as the slowest lane lacks copies | Two liars that trickle in step would hide each other from one |
| The source that has sent least goes, if the others can do without it. A new one has 1.5 s | One that owes verified events on any lane, or a voucher that another has given, does not count among those others, whatever excuse it has |
| The loser's word gains twice the consumer's delay, which halves in under 3 s | It bars only races. A lane that stands still gets any spare, as before |
| A lane that moves is not held up. One that stands still waits for twice the delay that most brokers state, up to 2 s | That is a median. A source that trickles loses a race in a second or two |
| While its link is full and brokers are not delayed, it races nobody for 15 s | It takes f+1 sources to show a full link, as before |
| A broker that would ration a reader says so, and is tried only against a wait of over 11 s | A liar's word bars only itself |

After an outage, a new source also starts at the committed offset. It used to start at the first unverified event, and all three then began again at the first commit, behind whatever they had queued. In a test they sent 5.4 copies, and now send 3.

Brokers still state their shares, for consumers of earlier releases. A broker of an earlier release states no delay, so it is tried like a liar, and rests if it loses.

## What it gained

`BenchmarkUnevenLinks` has 21 workers on real feeds, whose links have room for 1.9 loads of three copies. Figures are the seconds until the last lane is level after an outage of 5 s, as the mean and worst of three seeds.

| Brokers | Before, for one seed | After | Copies |
|---|---|---|---|
| Even links | Over 30 | 14.4, 14.7 | 3.5 |
| Uneven links | Over 30 | 16.8, 17.9 | 3.4 |
| Two forge | Over 30 | 14.3, 14.9 | 3.3 |
| Two withhold | Over 30 | 16.7, 17.3 | 3.3 |
| Two trickle, and state no delay | Over 30 | 14.0, 15.3 | 3.3 |

The links alone would allow about 7 s, so this is twice the limit. In a trace, the first 4 s went on the three brokers that answered first and on what they had queued, and the group then ran at nine tenths of its links. The same benchmark has a wall, where links have room for only 1.2 loads. Each figure is an event's p50 / p99 in ms, and then copies.

| Brokers | Before, for one seed | After, for three |
|---|---|---|
| Even links | 600 / 3,094, 3.7 | 388 / 1,476, 3.5 |
| Uneven links | 865 / 4,136, 3.8 | 520 / 1,485, 3.6 |
| Two forge | 915 / 1,917, 3.2 | 678 / 1,623, 3.3 |
| Two withhold | 720 / 2,157, 3.4 | 319 / 1,307, 3.3 |
| Two trickle | 39 / 654, 3.2 | **107** / 637, 3.3 |

`BenchmarkAPowerLossBesideLiarsAndSlowHosts` has whole members, and its limit is about 15 s. These are seeds 1, 2 and 3. No run lost a lane.

| Build | Level after, s | Copies |
|---|---|---|
| `501efc81` | 23.1, over 35, not run | 3.4 to 3.5 |
| That, with an early form of the race | 22.4, 25.2, 24.2 | 3.5 |
| That, with 16 unwritten checkpoints and only served lanes swept, and no race | 15.2, 35.0, not run | 3.3 to 3.6 |
| The same with the race | 15.7, 17.2, 15.9 | 3.5 to 3.6 |
| Just before the race landed | 25.9, 21.2, 26.0 | 3.5 |
| **With it, and nothing else** | 18.9, 18.8, 19.7 | 3.6 to 3.7 |
| With the standby and the new gathering too | 16.2, 19.7, 15.5 | 3.7 |

`PowerLoss` was normal after 11.6 s with an early form, where it had been 12.3, and after 9.0 with the later changes. I did not trace its earlier rise. `BenchmarkSpells` is unchanged to the digit. `BenchmarkLastingOverload` handled 277 and 271 events/s for two seeds, against 269 and 283.

**The race has not run by itself on many machines.** With several other changes, `power.toml` was usual after 17.2 s, and after 11.7 s without the evening of homes. `501efc81` was never level on the same hosts. Those are single runs. In the first, 300 workers began about 500 races in 10 s.

## What it costs

- Races add about 0.2 copies during a backlog.
- While a consumer is short of room, a source that begins to trickle new events is left after a second or two, where it took about 0.6 s.
- A reader of 256 lanes beside one broker that does not ration took 17.4 s and 6.1 copies, against 15.6 s and 5.4. With all rationing, both took 28 s and about 4.4 copies. So the shares had not kept spares from readers of many lanes either.
- A member whose voter is late states that as its delay, and so gets few workers though its links are idle.

## Options that lost

`d86e4250` has these, under the names in brackets. Figures are the mean seconds to level on even links and beside two forgers, for three seeds unless said.

| Option | Result |
|---|---|
| That commit's best form | 12.8 and 13.4 |
| Stated delays alone (`w=0`) | Over 30, and 28.8. Little credit keeps a full link's queue short, so the broker's word understates |
| A quarter of the weight on the consumer's wait (`w=125`) | 25.4 and 14.3 |
| The best idle broker, at odds in proportion to the gap, as first proposed (`sure=1000`) | 13.8 and 12.7. A liar that states no delay draws every race until it rests |
| A growing pause after each lost race (`pause`), and ties to the older source (`decisive`) | 12.8 and 12.7, and 13.4 and 12.7. No gain for two more rules |
| Every rival starts at the committed offset (`resume`) | 16.1 and 16.2 s in the larger case, against 15.1 and 15.0 |
| No lane gets extra credit on a full link (`noextra`), or all keep their whole credit (`wide`) | 13.2 and 14.7, and 13.3 and 12.6 with 3.6 copies |
| Races for a gain of 40 ms, and no weight on one fault (`655fce17`) | 16.3, 18.7 and 17.3 s in the larger case, against 16.2, 19.7 and 15.5 |

That commit's form took 15.0, 15.1 and 14.7 s in the larger case, which is about a second less than the final one. It kept the shares, and had one rival at a time. I did not find which difference costs that second.

## Wrong guesses

- I took workers that insist on every broker for a large waste, since the group warns about two a second. Ignoring warnings gave 16.1 and 17.0 s, against 15.7 and 17.0.
- I first let any lane's progress excuse the others, in place of the shares. Two liars could then lead on one lane and starve another. That now holds only while most brokers say that they ration.
- I first judged the others with their usual excuses. On a full link, such liars then counted as good, and the rivals went.
- I first judged by events alone. Two liars that sent quickly and withheld vouchers then pushed out every rival, and a worker committed 380 events in 8 s. It now commits 760, of the 800 that honest links carry. But it keeps up to all seven sources meanwhile, and a commit of all that it has handled waits for 4 s.

## What is left

On a full link, a lane whose credit has been widened stays ahead of one whose credit has not, and the last lane decides when a group is level. A dropped source still sends what it has queued, unless its connection is closed.
