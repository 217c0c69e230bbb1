# Proving a change of keys to someone who has no blocks

## The problem

An empty disk, or a client with an old cluster file, must learn whose signatures to believe before it can check anything else.

## First try: the approvals are the proof

Keep the proposal and its 2f+1 signed approvals for ever. I saw that a withdrawn approval still exists, and wrongly judged that harmless, since honest members had
approved the keys.

It stopped being harmless once clients, and the relay inside each broker, began to follow such proofs by themselves. As soon as three honest members of seven have approved, two
hostile ones can sign in secret. If the proposal is then withdrawn or overtaken, they hold a proof of a version that never was. Whoever follows it trusts a key that the members
rejected, and ignores the real version of that number, because trust only moves forward. No test showed this; it came from reading the callers.

## Options (on paper)

| Option | Why not |
|---|---|
| Approvals expire | The follower has no trusted clock for the past, and proofs must last for ever |
| One irrevocable approval a member for each version | Two rival proposals can split the honest members, and then nothing can ever change |
| Keep the deciding block's 2f+1 votes | Each broker holds different ones, so they cannot be in a checkpoint |
| Brokers confirm after the change | If many keys change at once, too few old ones are left to confirm, and the new brokers need the proof to start |
| **Lock, confirm, then enact** | Chosen |

At 2f+1 approvals the proposal is locked. Brokers put a signed confirmation in their reports while the old keys still count, and the block with f+1 enacts it. One of those is
honest, so the change was final. A leader can advance time with one fresh honest report and leave the rest stale, so confirmations are also something that it owes.

It costs a block or two, and forging a proof now takes f+1 broker keys as well as the admins'.

## Revocations do not change the version

At first each revocation was to be a new version. One member could then void every proposal by revoking. Letting proposals survive that means that the version at which one takes
force is not known when it is signed, and an unsigned version lets a liar push a client's trust far ahead for good. So a revocation keeps the version, and configurations are
ordered by version and then by their count of revocations.

A related hole: a vote could ban so many members that fewer than 2f+1 could ever vote again. At most f may be banned.

## Exporting the proofs

`cluster export` was an ordered read. A broker with a new key cannot start without the file, so from the moment of the change, f silent members left 2f voters and no way to get
the file: a stop for good. The simulator never showed it, because a stand-in read the configuration out of the brokers' memory whenever no read came through. A test with
real brokers did. The stand-in is gone, and the simulator's operators now get new keys only by the call that the command makes.

| Option | Verdict |
|---|---|
| Take any one valid proof, as a following client does | A liar has the proof as soon as f+1 brokers confirm, which is before the block is decided. An operator who then retires the old key may take away a vote that the block needs |
| Take the first f+1 answers | f liars and one broker that is behind give a file without the last change |
| **The longest valid chain, once f+1 brokers end at it. Wait up to 2 s for 2f+1** | Chosen. It needs no new message, so brokers of the last release answer it too |

Two things in the broker had to change as well. It learnt its proofs from each executed block, so one that restarted from a checkpoint with no quorum had none to show. And it
showed them before the block was synced, which the ordered read had hidden. It now shows them from the start, and new ones after the sync.

What remains: a new key on an empty disk must rejoin, which takes 2f+1 others. With f silent as well, that is f+1 faults, and calls for a recovery.
