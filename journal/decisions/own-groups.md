# A member's own groups

## The problem

Every group needed a vote, and every group held retention. So one bank's analytics job took five approvals of seven, and if it was then left idle, its topic filled the disks and took no more payments (TestAStuckGroupHoldsBackOnlyItsOwnTopic shows the second half). A plain reader has neither cost, but it has no lanes shared among workers, no commits and no fence.

The choices below were made by reading the code. Only the chosen design was built, and nothing was timed.

## Where they are kept

| Option | For | Against |
|---|---|---|
| In the configuration's list, with a new version each time, as topic keys are published | The least code, and deleted groups' ledgers are found through the history | Each change stays in the history for ever, makes every client fetch the configuration, and refuses any proposal on its way, which names the next version. They would also use up the 256 groups and 65,536 lanes, and so could prevent a split |
| In execution's state alone | Agreement never sees them | Feeds, stores, silence, vouchers and requests' weights all look a group up in the configuration. Each would need a second source |
| **With the configuration, in a field of their own that keeps the version, as revocations are** | `Cluster.Group` finds them, so none of those changed. Proposals, differences and the history read only the voted list | Nothing records a deleted one |

Revocations only grow, so their count orders two copies of one version. Groups also go, so their list has a revision. Each new version raises it too. Without that, a process that jumps to a version by a certificate of new keys could hold a stale list with the true one's revision, and never replace it.

Each configuration drops the own groups that no longer fit it. That one rule covers a deleted topic, a lost right to read, a leaver and a recovery's roster, and no own group can make a proposal invalid.

The request is a field of `Revoke`, as a publication is. A new kind of operation would weigh differently in this build and the last while both vote under the fourth rules.

Clients hear of a new version, but not of this change, or one member could make all of them fetch the configuration. Only the member's own workers are told, since they time their leave by the group's deadline.

## When retention passes one

Moving it up to the kept start, as Kafka's reset does, would break the promise that a commit passes no event unseen. Stopping only the overtaken lanes would leave a job running on part of its keys. So the whole group stops. That needs no stored flag, since a committed offset below its lane's start says it: the next review ends the sessions, and joins are refused.

## What a deleted one leaves

A deleted group leaves its highest epoch under its name, so that a successor's fences are higher. With no vote, a member could add such names for ever. Its groups therefore share one entry, and each new one begins above them all. The cost is that a new group cannot tell whether its name is new, so a ledger search from before the member's last deletion must give the group's id.

## Limits

- A voter has 8 groups and 4,096 lanes, which is one group of the widest topic. Seven voters can add 28,672 lanes to the 65,536 of voted groups.
- A split may take a member past that, to 32,768 lanes at worst. To refuse the split would give one member a veto, and to delete its groups would lose their offsets.
- One group for each of 1,000 participants would be 512,000 lanes, and a common pool would go to whoever took it first. So a participant's quota is in its allowance, is 0 by default, and all together have 64.
- Commits of own groups free no disk, so they have no workers while the disks are down to their reserve. The moves that end their sessions are still recorded, once.
- Certificates' limits cannot hold a `/`, since the last release would refuse a block with such a certificate. A prefix does the job coarsely.
- A voter's groups may have 48 KiB of settings and offsets in all, and a participant gets an eighth of a voter's quota for each group in its allowance.
- Their ledgers count toward the topic's size. So a topic's own groups can neither join nor commit while they have added more to it than all else has, by a quarter of its size and at least 1 MiB.

## The limit on ledgers

A member's ledgers may get ahead of a topic's new events by what other members leave of a quarter of its size, and always by an equal share of that and by 1 MiB. On disks that are short, the quarter is of [what is kept beside the size](../../docs/sizing.md#retention). Past its limit, its own groups on that topic wait for events.
