# Assigning lanes, and ending sessions

A greedy assignor runs inside execution, and a worker believes the assignment that f+1 brokers send it. [Another file](who-gets-lanes.md) has the rules against members that misbehave.

## The assignor is two heaps, run once a block

### The problem

Every broker runs the assignor inside execution, so it must be deterministic, bounded and quick: under 5 ms for 3,000
workers and 4,096 lanes. It must move the fewest lanes, keep hot lanes apart, and respect members that must wait.

### Options

Only the chosen one was built.

1. **Minimum-cost flow**, with moves and load in the cost. Exact, but far more code and time than the problem needs.
2. **Work out each worker's quota, then fill it.** Simple until members have limits on what they may gain.
3. **Greedy.** Give each ownerless lane to a worker with the fewest, hottest lane first. Then move one lane at a time
   from a worker with the most. A taker never becomes a giver, so no lane moves twice. A member that must wait just
   drops out of the takers' heap. Chosen, and checked against brute force on random small cases.

It plans over where lanes are headed, not where they are. So a lane that is already between owners can be sent elsewhere
for nothing, and is picked first. A handoff is never called off, because the release may be on its way.

Load only breaks ties. The giver parts with the lane that leaves the two loads most even, and of two as good the
lighter, whose pause delays fewer events. Load alone never moves a lane.

### Figures

`go test ./internal/core/group -run - -bench .` on four cores of a busy 32-core Xeon, three runs, 4,096 lanes:

| What | Time |
|---|---|
| A whole block in which one of 3,000 workers expires and another joins | 1.0 to 1.1 ms |
| The assignor alone, moving 2,048 lanes to a second worker | 1.1 to 1.2 ms |
| A block in which nothing changed | 20 ns |
| The look at every lane's age and load, twice a second | 0.08 to 0.11 ms |
| Copying the state for a checkpoint | 2.4 to 2.6 ms |

That left no reason to keep heaps between blocks, which would be more state to restore exactly. The state is kept as
the snapshot's own messages for the same reason: a checkpoint is a copy, with no conversion to get wrong.

## Assignments are pushed unsigned, and silence is counted in replicated state

### The problem

A handoff may pause a lane for 100 ms, and a killed worker's lanes must move within a second. Two brokers may lie
about both. The first design put each assignment in the block's signed tree, and ended a session by one request
that carried 2f+1 signed statements of silence.

### Assignments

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

### Silence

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

### The lease

2f+1 answers and 2f+1 statements share only one honest broker, so that one must not do both: a broker answers no
heartbeat while its own statement still counts. Two more conditions came from asking how a woken worker could renew a
lease that it should not have. An answer counts only once the worker has adopted that broker's latest assignment,
and a restarting broker answers nothing while it replays old blocks.

The monotonic clock stands still while a machine is suspended, so a lease outlasted a sleep of any length. Linux has a clock that counts it, but other systems differ, and it misses
a paused virtual machine. So a lease ends by the calendar too. A step of the calendar costs at most a pause until the next heartbeat is answered.

### Releases do not queue

One commit in flight for each worker would be simplest, but a release would then wait out a routine commit's round of
vouchers and agreement, about doubling the pause. Commits are safe in either order, since vouchers may overhang and
credit starts at the committed offset, so a release goes at once in a request of its own.

A worker first took any lane that vanished after it had sent a release for an orderly handoff. A flood of its member's requests
showed that wrong: the release was never ordered, the lane was taken at the deadline, and the worker was told that nothing would
repeat. A list of taken lanes in each assignment would be exact, but grows with lanes times workers. So an assignment carries one
count. When it shows that some release failed, every lane lost in that step is called taken, which errs toward "may repeat".

## A group that is made again under its name

### The problem

Deleting a group and making it again is the only way to move its offsets. Epochs then began again at 1, so a store that fences by epoch
refused all work. The ledger listed both groups' commits as one history, and a running worker joined the new group even if its topic was another.

### The choice

A group's id is the height that made it. Replicated state keeps one small entry for each deleted name, with its highest epoch and
version, and the next group of that name goes on from there. Only a vote adds such an entry. The client reads the ledger from the id's
height on, so brokers' answers did not change. A reader whose place is in the earlier group's time gets an error, since going on would show
it an offset for the second time.

The first rules kept nothing of a deleted group. But they raised an epoch at most once a block, so the height of the upgrade is above
every epoch that they gave, and one entry with that height stands for all their names. Their records carry no id, but each group began by
granting lane 0 in epoch 1, so the client looks for the last such move. It does so only among records from before the upgrade.

### Rejected on paper

- **Start every new group's epochs at its height.** It needs no state, but a description now settles pending changes first, so an epoch can
  rise more than once in a block.
- **One ledger for a name, crediting each offset to its first commit.** Someone who moves offsets back wants the events settled again.
- **Show a description in mid-change, with a version of its own.** A handoff would then show a vacant lane that no worker ever saw.

### Which error a deleted group's worker gives

One audit in several saw such a worker stop with another error than `ErrNotFound`. Its sources had denied its fetch before it heard that its
session had ended. With its connections broken during the deletion, that happened in 8 simulated runs of 8.

Sources could answer "not found" for a missing group. I rejected that on paper: f+1 must give the same refusal, older brokers would still deny, and
a source cannot tell a group that was made again. So a denied fetch ends the session, as a denied commit did already, and the next join gives the cause.
