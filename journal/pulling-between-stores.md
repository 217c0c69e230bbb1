# Pulling between stores

On real machines at 400,000 events/s, 2 to 15% of events waited over 16 ms at each voter for one ordered bundle that had not come, and some for over 128 ms. Any link
between two of those machines drops to about 5 MB/s for 200 ms every 10 s. A stream of 30 MB/s then trickles, and a member has 14 of them. A hostile relay can do the same on purpose.

A pull crossed two voters' links, so a voter with stores waited 250 ms for a relay, and a budget of waiting kept hostile relays to a tenth of the time. Making the pull cheap
removed both rules. The figures below are from the simulated host, whose round trips are far shorter than real ones.

## The path

The voter still chooses what to pull and from whom, since it has the reports and the shares. Its store asks any store of the other member, which reads from its siblings.
I weighed two other ways, and built neither.

- The supplier's voter could have its store push the bundle. That saves the hop to a sibling, but a store would then check bundles that it had not asked for, and every
  mix of members with and without stores needs a case of its own.
- Each store could dial only one store of each member. That is 6 connections in place of 36, but one dead store on each side could then part two sound members.

A member's stores split the allowance of one voter, so a flood gets no more than before. My first supplier held only the connection while in debt, and answered all that it had
already read. One burst then ran up so much debt that nothing was sent in the second that the test measured. Now it stops answering too.

A store finds a filed bundle only by its chapter and place. A peer could send those, but a store takes a bundle that does not match its name for damage. So the supplier's own voter
looks them up.

## When to pull

A relay sends to five members only. These are how much later than the first member a sixth executes its bundles.

| Rule | The first bundle | Each later one |
|---|---|---|
| 4 ms after it is ordered | 6.2 ms | 5.8 ms |
| Or 4 ms after f+1 report it | 5.2 ms | 5.8 ms |
| And at once, while the relay has not brought the last one pulled (chosen) | 5.2 ms | 0.2 ms |

I thought of scaling the grace to how long pulls take. A dead or lying peer moves that estimate, and it goes stale between pulls, so I left it out. What keeps pulls from
feeding on themselves is the old rule for crowding, now also for unordered bundles. With every store of a member 20 ms away, it pulled 6 bundles in a second with the rule, and
204 without. The rule needs most stores to be late, since one frozen store can hold the streams of more than f members.

With the first two suppliers silent, the lag was 21 ms when one more was asked at each hedge, and 13 ms with f more at once.

## Faults

These are the longest waits for an acknowledgement, measured in steps of 10 ms. It is 10 ms with no fault. A member is *needed* when two others are dead.

| Fault | Before | After |
|---|---|---|
| A relay's link to a needed member is cut for 200 ms | 160 ms | 20 ms |
| A store loses power | 10 ms | 10 ms |
| A needed member's store loses power, or freezes | 260 ms | 260 to 270 ms |
| The leader's voter loses power | 170 ms | 170 ms |

The third is the time until the store counts as slow. The voter has admitted a bundle there, so it sees no gap until it gives that write up.

## History

Refilling a lost store sent up to 96 MiB/s into its voter and out again. It now takes the same path, spread over the stores. It has its own connections and allowance, since a
debt for history would otherwise pause live pulls. Draining an unlisted store still crosses its voter's link.
