# A vote on a lost extract could leave its readers waiting for ever

## How it showed

An extract was damaged on every disk. The members voted for a list that named the extract and none of its offsets. Readers still waited at those offsets, `status` showed no problem, and `cluster declare-lost` said that no broker lacked anything. A group at that place would have held retention.

One hostile member could bring that about. The command proposes what every broker says it lacks, so a broker had only to leave the offsets out of its list. An admin could also propose it directly, and the brokers' lists bore it out.

## Cause

A broker listed the events of an absent extract only while it was seeking that extract, and it seeks none that is voted lost.

## Fix

A broker lists the events of an absent extract until the vote covers them, whether or not it covers the extract. `status` then names the liar, and a second vote goes without it.

`status` also said nothing of a broker that owned to lacking only a part, so a liar could have had the members vote once for each offset. It now gives both what no broker has, and who claims the rest.

Refusing such a proposal at approval would not do. Brokers' runs of absent extracts can differ, since a refill stops at the first hole, so honest lists can share an extract and lack f+1 witnesses for its offsets.

## Tests

`TestAVoteOnAnExtractThatLeavesOutItsEventsCanBeFollowedByAnother` and `TestABrokerThatOwnsToLackingOnlyAPartIsNamed` failed before their fixes. Neither fault was released.

**Found by** a model that did not write the code, by reading it.
