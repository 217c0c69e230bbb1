# Liars were said to make an honest leader resign

A model found it by reading [how the leader is placed](../../decisions/placing-the-leader.md#a-crowded-machine-counts-as-far).

**What was run.** That page tells of a first remedy for crowded machines, under which liars could unseat a leader by putting a queue on its links. The remedy had been replaced by the fifth release. `TestQueuesOnALeadersLinksDoNotMakeItResign` and `TestLiarsCannotUnseatACentralLeader` play that attack and forged pongs, and both pass. So it is refuted for anything that liars say, or do to links.

**What is left** is a leader whose processors really are starved, whoever starves them. The manual promises that such a leader resigns, and it goes by its own timers. `TestCrowdingThatFollowsTheLeadMovesItOnceRound` bounds how often that can happen. That a hostile member can keep a server's processors busy is [an open bug of its own](../groups/descriptions-outrun-execution.md#blocks-that-cost-more-than-the-brake).
