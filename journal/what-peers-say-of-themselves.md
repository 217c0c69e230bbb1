# What peers say of themselves

A broker did not blame its leader while fewer than 2f+1 peers said that they vote. Two liars that voted and denied it, beside one honest broker
that waited to rejoin, so kept a censor in office: in the test, 1,200 blocks in a minute and no change of leader.

## The timer

- **Drop the test of the voting flags.** Not tried. Every loss of quorum would then end in a complaint and a stretched timeout, for a leader that did nothing wrong.
- **"A block was decided lately" proves a quorum.** Not tried either. It needs a window, and liars choose when blocks are decided and when to flip their flag.
- **Keep the sample, and stop only its clock.** No peer's word discards a sample now, and a block that passes it over starts the clock for good. It has no constant, and I took it.

Reading every use of a peer's word showed a second way to the same end. A broker did not complain while f+1 peers were ahead, and liars that always claim to be ahead
leave that to one honest peer, which they can serve first. The excuse now ends at the height that peers had when the time ran out. My first test of this passed without
the fix: a false lead of 8 heights was used up between two pings. With 15 it waits for ever.

One use remains that I could not close. Timeouts follow the (2f+1)-th fastest broker, so liars that look quick and then do not vote shorten them. Any higher rank would let liars lengthen them without bound.

## Complaints

A complaint names no height, so one of the last term counted for ever, even after its key was replaced. Both remedies were needed. Dropping complaints with their keys
passes the test of three members compromised in turn. But a broker on an empty disk goes by the old keys again, and could add its own, current signature. So terms more than 2³² ahead are ignored, and the worst that remains is one change of leader.

## Getting the simulator to find them

Stolen keys were found at once, by seed 30. The censor was missed in three runs of 600 seeds: first with only the lie, then with a fault that restarts a broker under a lying leader,
then with that restart at the end of every such storm. The lie itself was too weak. It cut rejoins out of proposals on their way out, so the honest broker inside the liar never
accepted its own blocks, and four brokers cannot decide without it while one is rejoining. Once it hid rejoins on their way in, seed 27 found the fault.
