# Durations come from stopwatches, and the calendar may come back

## The problem

Block time was the (f+1)-th latest wall clock and never fell, and everything else came from it. Two failing tests showed the cost. Two liars and one honest
clock that was wrong for 500 ms removed a week's history. After one block dated a day ahead, elapsed time stood still and no request id expired, so a member
that sent 100 requests a second was locked out.

## Options (on paper)

1. **Followers refuse a block dated far ahead of their own clocks.** It stops a minority, and does nothing when all seven step, or for a cluster that has
   already jumped.
2. **Cap each step of block time.** A leader that makes blocks quickly takes all the steps, and time never catches up after a real outage.
3. **Report uptime, and keep each broker's last reading in replicated state.** It needs an id for each run, and rules for restarts and replayed reports.
4. **Report a stopwatch**: the monotonic clock, set forward to each block's time. The block takes the (f+1)-th highest, as before, and keeps nothing for each
   broker. No honest stopwatch is ever set past another honest one, so the highest runs at the pace of real time. Chosen.

I first meant to let stopwatches run through an outage, so that requests would expire as they used to. But a leader can then replay the outage's reports a
second at a time and so run every deadline out, and a broker that stays up while the rest restart is left ahead of them for ever. So a stopwatch stops a second
past the last block. That had three costs, each paid separately: brokers tell clients the time again when it has drifted, a client forgets the clock of a broker
that has been down for 5 s, and queues are emptied after 10 s with no block.

## The calendar

All seven clocks 400 days ahead cannot be told from an outage of 400 days, so block time must follow them, and therefore must be able to come back. It moves only
as far as 2f+1 clocks agree. With the (f+1)-th latest, two liars and one wrong clock would still misdate events. The price is that after an outage a hostile
leader and the liars can keep block time behind until followers replace that leader, and that three faulty or wrong brokers of seven can keep it from being
corrected.

Streams, sessions and proposals used to end when block time passed their certificates' dates, which a step cannot undo. They now go by a time that follows block
time at twice the pace at most, and jumps only after a day.

## What went wrong on the way

- Brokers told clients the time again only when it had drifted from a starting offset of zero. On a new cluster it never had, so a client that connected before
  the brokers voted was never told, and no real cluster became ready.
- A look-up by time first started at the step that passed over the moment sought. The test showed that this skips every event appended while the clocks were
  behind. It now starts at the step from nearest below.
- With all clocks past the dates of certificates, replicated state lost nothing, but clients took the brokers' refusals as final and stopped. They now wait if
  their own clock says that the certificate is valid.

## The calendar's rules under version 7

*Block time* gives events their dates, and judges those of certificates. It steps, forward or back, only as far as a quorum's calendars all say that it must. A calendar that is behind the last block holds back no step forward. It also steps forward, as after an outage, when f+1 brokers are *sure* of their calendars. A broker is sure if it has heard that most of all brokers' have reached its own, and that at most f are behind. Until it is sure, or more than f calendars speak against its own, a broker whose calendar is past block time reports no bundles.

A block's date then moves by up to a second either way, to what f+1 calendars have reached. So many honest brokers had each of its events when they reported. With right clocks, an event is therefore dated between its send and its acknowledgement. Followers replace a leader that leaves block time over a second behind.

Across sites, a leader proposes bundles before others have reported them. Such a block is dated no earlier than the leader's own report, and a follower counts for those bundles only once its calendar has reached that too. So a lying leader cannot date them late, but can date them about a second early.
