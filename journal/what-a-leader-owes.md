# A follower may time only what the leader's own test will do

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

## A lock outranks validity

Padding is refused under the first rules too, since that only decides a vote. But a padded block that the first release had locked binds every later leader,
and would be refused in every term. A block with 2f+1 WRITEs has passed f+1 honest checks, so it is not judged again.

## Revoking

Keeping revoked keys out of blocks did not help a member that could not get its revocation in. One request of a whole share, in a liar's evidence, did that at
every height, and followers took the member to have been served. A share of its own for revocations would have doubled what a hostile member can put in a block.
They go first within the one share instead.

## A clock that only the simulator kept

Clients dated requests from `Loop.Now().UnixNano()`. In the simulator that never steps. On a real machine it is the calendar, since Go uses the monotonic reading
only to subtract and compare. The real loop now derives the whole value from that reading.
