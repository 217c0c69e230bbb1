# What a block may hold

## The problem

A leader could pad a block to 8 MiB with a field that decoding dropped. A report counted for ever, even after its signer had lost its disk. A request under a
revoked key was ordered and only then refused, and so took its member's share. The first and last had failing tests; the second was found by reading.

## Decisions

**Padding is refused at the vote, not at parsing.** Blocks that the first rules decided must still replay, padded or not. So parsing only notes it.

**One encoding is not enough.** A liar's report can hold 2,048 false hashes, and a block could hold 4n reports: over 2 MB. Checking holdings against open streams
gains nothing, since seven streams' windows already hold 1,792. So a large report must be needed, by the test that the leader already used to leave such reports
out, and one broker may have four. What is left is bytes that hostile members sign as their own.

**Reports end by height and at a rejoin.** The old rule for followers was that evidence with any dead report proves nothing. With reports that a liar can end at
will, by rejoining, that would have excused a censoring leader for ever. So followers work out again what the remaining reports prove.

**One member's keys a proposal is not enough either.** Three proposals in a row leave the same four brokers of seven, who cannot serve the export that the other
three need to start. So state remembers which brokers have yet to report under their new keys.
