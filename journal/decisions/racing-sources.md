# Racing sources in a backlog

A consumer with a backlog keeps f+1 sources. Now and then it adds a broker that may be quicker, and keeps those that get furthest. This replaces the patience that followed from brokers' stated shares.

## The problem

After 5 s without power beside two liars, 300 workers on 268 machines were level after 14 to 24 s, or never. A late worker kept the sources that had answered first, and went at the pace of the slowest. Its waits were excused for 3 s after an outage, for 2 s in a backlog, and for as long as the brokers' shares explained them. So one store's link was full while others were half idle.

Where waits did run out, the opposite happened. In a backlog at 660,000 events/s, each worker added a blind spare about every 1.5 s, and took 4.3 copies from links that were full.

## The rules

They hold while a consumer is *short of room*: it has a backlog, an outage has just ended, or its frames have lately queued.

| Rule | Why no f brokers can spoil it |
|---|---|
| Each status states the member's delay of new events. The consumer's own delay is its worst source's, or half its longest wait for copies | A source that states none still shows in the wait |
| At each survey it draws a bar below seven tenths of that, less 100 ms, and takes any idle broker that is under the bar | A liar that states no delay is one draw among those. The odds go with the gain, so a group does not move all at once |
| It takes as many rivals as the slowest lane lacks copies | Two liars that trickle in step would hide each other from one |
| The source that has sent least goes, if the others can do without it. A new one has 1.5 s | One that owes verified events on any lane does not count among those others, whatever excuse it has |
| The loser's word gains twice that delay, which halves in under 3 s | It bars only races. A lane that stands still gets any spare, as before |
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
