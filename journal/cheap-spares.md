# A spare starts at the first unverified event

## The problem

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

## Options

1. **Two subscriptions at the new source,** one live and one for the uncommitted range. No stall at all, but one source then has two tracks in a lane, and
   counting it twice would release events on too few brokers' word. Not built.
2. **Go back only when a commit needs it:** when fewer than f+1 sources can vouch, or a voucher is overdue. Chosen. After a broker dies, the
   resending is spread over the workers' commit times.

My first version dropped the loser of a trial at once. Its successor then had to go back at the next commit, with only f+1 sources left, so even a move to
balance load stalled the lane. A loser that still keeps up now stays for that commit, or 2 s at most, and nothing is sent again. The figures below are from before that.

## Figures

In the runs of [turns by height](turns-by-height.md), for 300 workers and 15 s:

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

## Coming back

On virtual machines brokers sent between 81 and 324 MB/s. The third row above suggests why: any broker is late now and then, each time its workers
shunned it for 10 s or twice the time before, and balancing never moves to a shunned broker. Losing a trial now costs 2 s, doubling only for a source that
fails again soon. And a worker does not leave a source that is merely slow for a broker a quarter above the median load. Neither was measured by itself.
