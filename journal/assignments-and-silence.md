# Assignments are pushed unsigned, and silence is counted in replicated state

## The problem

A handoff may pause a lane for 100 ms, and a killed worker's lanes must move within a second. Two brokers may lie
about both. The first design put each assignment in the block's signed tree, and ended a session by one request
that carried 2f+1 signed statements of silence.

## Assignments

1. **A leaf in the tree of the block that changed it.** A broker that restarts from a checkpoint has no such leaf for
   a worker that reconnects, so a second, polled path would be needed. Rejected on paper.
2. **A leaf for every worker in every block.** Work for each worker in each block. Rejected on paper.
3. **Each broker sends the current assignment on its own TLS connection, and the worker adopts one that f+1 sent.**
   Chosen. Nobody shows an assignment to a third party, so a signature adds nothing to the connection's identity. One
   path serves joins, moves, reconnects and ended sessions. The price is that an assignment must be the same bytes
   on every broker for as long as its version stands, so a grant carries the offset at which the epoch began and not
   the moving committed one. A property test restarts a twin from its snapshot before every block to check that.

Only assignments tell a worker that it has lost a lane. A failed commit says the same sooner, but acting on both gave
two paths with different knowledge of the cause.

## Silence

Gathering statements needs another channel between brokers, and someone to gather. Instead each broker submits its
statement as an ordinary request, and execution ends the session when 2f+1 recent ones stand. A kill costs up to
seven small requests.

Statements were first dated by elapsed time, like every other deadline. That was wrong: elapsed time nearly stands
still in an outage, so a statement made just before one would count after it. They now carry block time. This came
to light while writing a lying broker, which had no way to know the elapsed time.

A timer that looks for silence while the last block is recent was also rejected. If every connection is reset as an
outage begins, the 400 ms allowed after a hang-up runs out before the last block stops being recent. So silence is
judged only when a block arrives, and a gap of over a second between blocks gives every worker a fresh start. The
price is up to one idle block period on each takeover.

On a busy cluster a worker may go unheard for four timeouts, and a lane that passed to three dead or frozen workers in a row had no owner for 16.5 s. The full cure is to
grant lanes only to workers that were heard just now. But execution knows nothing of heartbeats, so that needs a second kind of ordered statement, which would be commonest
under overload. Instead a broker allows a worker one timeout from a grant. Each further frozen owner then costs 3 s at most, not 12. Less would also end the sessions of
workers that are only starved, and each of those ends grants more lanes.

## The lease

2f+1 answers and 2f+1 statements share only one honest broker, so that one must not do both: a broker answers no
heartbeat while its own statement still counts. Two more conditions came from asking how a woken worker could renew a
lease that it should not have. An answer counts only once the worker has adopted that broker's latest assignment,
and a restarting broker answers nothing while it replays old blocks.

The monotonic clock stands still while a machine is suspended, so a lease outlasted a sleep of any length. Linux has a clock that counts it, but other systems differ, and it misses
a paused virtual machine. So a lease ends by the calendar too. A step of the calendar costs at most a pause until the next heartbeat is answered.

## Releases do not queue

One commit in flight for each worker would be simplest, but a release would then wait out a routine commit's round of
vouchers and agreement, about doubling the pause. Commits are safe in either order, since vouchers may overhang and
credit starts at the committed offset, so a release goes at once in a request of its own.

A worker first took any lane that vanished after it had sent a release for an orderly handoff. A flood of its member's requests
showed that wrong: the release was never ordered, the lane was taken at the deadline, and the worker was told that nothing would
repeat. A list of taken lanes in each assignment would be exact, but grows with lanes times workers. So an assignment carries one
count. When it shows that some release failed, every lane lost in that step is called taken, which errs toward "may repeat".
