# Timing the leader

Followers time one sample of what is due, against limits that follow their pings. The later sections close the ways in which liars could depose an honest leader, or keep a hostile one.

## How followers time the leader

### The problem

A dead, frozen, censoring or slow leader must go within 500 ms (5 s if only slow), and yet no client, relay or f brokers may force out an
honest one: not across sites, and not on two starved cores. With f liars complaining all the time, one honest false alarm is enough.

### What is timed

1. **A timer for every request and bundle**, as BFT-SMaRt has. Rejected on paper: the work grows with load, and under a flood the leader's queue
   and a follower's hold different things, so the follower times what the leader dropped.
2. **Time since the last block.** Misses a leader that decides fast and censors.
3. **One sample of what is due at a time**, at most 20 a second. Chosen. The cost is fixed, and the same waits measure slowness.

The first design forwarded evidence at the first timeout. That is enough against censorship, but not for measuring slowness: a client that sends its
requests only to followers would make every sample last one timeout, and an honest leader look slow. So the evidence goes to the leader when
the sample starts. That is 120 small frames a second at the leader, whose signatures it has mostly checked already.

### Limits

A fixed timeout cannot serve both one site, where a request is decided in 9 ms, and four, where it takes 125. Limits could follow the
leader's own past delays, but a slow leader would then set its own limit. They follow pings instead, which go through the same connections and loops
as votes and carry the sender's sync time.

To check the factor of two in the slowness limit, I logged each window of an honest leader on real processes at 50,000 events/s, on a machine with a load
average above 230. The mean wait over the explained wait was 0.59 at the median, 1.21 at p90 and 3.31 at p99 (279 windows). So single windows do
pass 2, and a complaint needs a lead of four. That run had no leader change, and nor had the demo on two cores at a load average of 450.

The price is that timeouts stretch with load: in that run from 160 ms (p10) to 393 (median) and 776 (p99). In another at a load average of 45, a frozen leader
cost 448 ms without acknowledgements and a killed one 278. At a load average of 71 a freeze cost 551 ms, over the target.
Silence had been given the whole timeout, though a live leader pings whatever else it waits for. With a third of the adaptive part it cost 234 ms at a load average of
about 115 (one run, 5,000 events/s), and fell from 521 to 348 ms across simulated sites. On an overloaded machine the 500 ms is still not assured.

A leader that held each block for 60 ms
took about 4 s to replace at a load average of 68, against 1.6 s in simulation.

### What went wrong first

- **An idle cluster went through five leaders in ten simulated seconds.** A follower timed "block time reaches T". The leader's block crossed that
  evidence with a time just below T, and the rest was too small a step to be worth a block. A later time now counts as met when it is less than one step away.
- **A new cluster deposed its first leader** on real processes. The last broker to notice that all had answered saw 2f+1 voting, and waited for them to
  order its rejoin, while they waited for it to lead.
- **The censoring liar was replaced in 15 ms,** which looked like success. The honest broker inside it had seen its own signature on the edited block, and resigned.
  With that hidden from it, two censors in a row last 0.55 s.

## A follower may time only what the leader's own test will do

Leader and followers share one test of what a block may hold, but they run it on different reports. Liars choose the difference. Five tests showed an honest
leader with nothing to propose while a follower's timer ran. An idle leader's next block is 200 ms away, and the timeout starts at 150 ms.

| The follower waits for | Why the leader made no block | Now |
|---|---|---|
| A request that expires in a moment, or whose certificate does, or that is dated as late as can be | By the leader's time it was out of its dates | It is owed only if it is valid for any time at which a leader stays idle |
| A bundle | A liar's evidence had used up that liar's four reports, and turns pass only with blocks | Evidence is taken only if it calls for a block |
| A later time | Leaving out large reports took the step just under 200 ms | The leader decides before it leaves them out |
| A step of block time | More reports moved steady time on, which left less than a second to step | The test leaves out the block's own step |

The last was worse than it looked. "A large report must be needed" assumes that a report never lowers what a block achieves. That was false for steps, and a
property test made an honest leader build an invalid block after 802 cases. I first thought of having the leader make an empty block to expire a request. That
does nothing for one that is dated too late, so the rule is the follower's.

### A lock outranks validity

Padding is refused under the first rules too, since that only decides a vote. But a padded block that the first release had locked binds every later leader,
and would be refused in every term. A block with 2f+1 WRITEs has passed f+1 honest checks, so it is not judged again.

### Revoking

Keeping revoked keys out of blocks did not help a member that could not get its revocation in. One request of a whole share, in a liar's evidence, did that at
every height, and followers took the member to have been served. A share of its own for revocations would have doubled what a hostile member can put in a block.
They go first within the one share instead.

### A clock that only the simulator kept

Clients dated requests from `Loop.Now().UnixNano()`. In the simulator that never steps. On a real machine it is the calendar, since Go uses the monotonic reading
only to subtract and compare. The real loop now derives the whole value from that reading.

## What peers say of themselves

A broker did not blame its leader while fewer than 2f+1 peers said that they vote. Two liars that voted and denied it, beside one honest broker
that waited to rejoin, so kept a censor in office: in the test, 1,200 blocks in a minute and no change of leader.

### The timer

- **Drop the test of the voting flags.** Not tried. Every loss of quorum would then end in a complaint and a stretched timeout, for a leader that did nothing wrong.
- **"A block was decided lately" proves a quorum.** Not tried either. It needs a window, and liars choose when blocks are decided and when to flip their flag.
- **Keep the sample, and stop only its clock.** No peer's word discards a sample now, and a block that passes it over starts the clock for good. It has no constant, and I took it.

Reading every use of a peer's word showed a second way to the same end. A broker did not complain while f+1 peers were ahead, and liars that always claim to be ahead
leave that to one honest peer, which they can serve first. The excuse now ends at the height that peers had when the time ran out. My first test of this passed without
the fix: a false lead of 8 heights was used up between two pings. With 15 it waits for ever.

One use remains that I could not close. Timeouts follow the (2f+1)-th fastest broker, so liars that look quick and then do not vote shorten them. Any higher rank would let liars lengthen them without bound.

### Complaints

A complaint names no height, so one of the last term counted for ever, even after its key was replaced. Both remedies were needed. Dropping complaints with their keys
passes the test of three members compromised in turn. But a broker on an empty disk goes by the old keys again, and could add its own, current signature. So terms more than 2³² ahead are ignored, and the worst that remains is one change of leader.

### Getting the simulator to find them

Stolen keys were found at once, by seed 30. The censor was missed in three runs of 600 seeds: first with only the lie, then with a fault that restarts a broker under a lying leader,
then with that restart at the end of every such storm. The lie itself was too weak. It cut rejoins out of proposals on their way out, so the honest broker inside the liar never
accepted its own blocks, and four brokers cannot decide without it while one is rejoining. Once it hid rejoins on their way in, seed 27 found the fault.

## Where the code lives

The agreement loop's type had 263 methods, and the rules for pacing blocks and judging leaders could read and write all of its state. They are now the packages `order/pace` and `order/timing`, which take events and a time, and return decisions. The loop keeps what sends and receives.

I weighed giving the judge an interface to call back into the loop. That would have kept the same reach, so it gets two plain values: the links' delays, and where the broker stands. The loop's type still has 247 methods, so this makes the two controllers replaceable and does little for its size. Eighteen simulated seeds gave the same traces before and after.
