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
