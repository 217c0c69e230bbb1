# A backlog must not keep other members late

## The problem

At [full size](full-size.md), the leader's site came back after 12 s, and the other members' events waited up to 8 s. A step from no load had a first second of 1.4 s across sites.

I played both in the simulator, with the sites and shares of `four-sites.toml`, and a link for each member that carries 1.4 times the load. The *scaled* case has 17 MB/s, with every limit in bytes divided by 16 and a rough model of TCP's window, so that it stands for the full size. That needed edits to the code, and is not kept. The *plain* case has 19 MB/s and the real limits, and is `BenchmarkSiteReturns`. Figures are the other members' p99 in their worst second after the return, in ms. Seeds differ by up to half, so small differences mean nothing.

## Which queues held the time

1. **The host's grant.** Guests took half of it, so the host's own producers waited, and its connections asked for more than their share of each link.
2. **The block.** A queued bundle reaches the leader long before a quorum. It was [proposed at once](eager-bundles.md), and every block waited for it.
3. **The links, twice over.** Brokers bear with late relays only if over f members' are late, and a site is just f. So they pulled what was still coming, and those copies took 6 to 7 MB/s of the 8 that were spare.
4. **The links, once.** Each stream could have 512 KiB beyond what its rate had earned.

The brokers' own return cost nothing by itself: with only the servers cut off, the p99 stayed at 200.

## What was kept

| Change, each added to those above it | Case | Before | After |
|---|---|---|---|
| Guests get what the host leaves of half the grant, or an eighth. A grant goes by the last 1.5 s too. A relay that comes back at another store keeps its grant | Scaled | 1,570 | 954 |
| A member needs reports while three fifths of a stream's grant is at the leader | Scaled | 954 | 1,524 for a member whose producers had crowded onto one relay, and 515 for the rest |
| A stream's grant follows what arrives, and not what is executed | Scaled | As above | 416 |
| Relays get four times the time of a pull, while even the quickest peer's meets a queue | Plain, with only clients cut off and none as guests | 802, carrying 1.06 times the load | 571, and 1.27 |
| Only 128 KiB beyond what is earned | The same | 571 | 352, and 769 without the row above |
| A producer stays at its own relay for 2 s after an outage, and does not blame it for hanging up | Plain, on the seed that made guests | 1,150 | 695 |

I did not time the first row's three changes apart. Each has a test that fails without it. With the whole site lost, the plain case went from 1,572 on one seed to 624 to 704 on four. `TestASitesReturnKeepsNoOtherMemberASecondLate` holds that goal, but is too coarse to fail for any one of the last three rows.

No f members gain by these. Only a member's own bytes make it need reports. The quickest peer sets the wait for relays, which ends at 500 ms. A hostile relay can lengthen that wait with huge bundles, but only at the f members that it can pass over, and only to four times what their pulls take anyway.

A later run at full size showed each broker moving a stream between its stores every second while the site was lost. A new connection is slow for several round trips, and with a bare quorum every block needs it. Loads must now be uneven for a hundred round trips first. I did not measure that gain.

## On real processes

`faults/site-returns.toml` ran on one machine of 32 cores, in turn with the same build with these changes taken out, but for the grants that follow arrivals, the window for new bytes and the grant of a relay that comes back. Every run passed its audit and lost no lane, and at most 0.3 core was stolen.

| p99 in ms | Without | With |
|---|---|---|
| The worst second after the return | 3,563, 3,440, 3,358 | 1,720, 1,495, 1,515 |
| The tenth second after it | 1,699, 1,925, 1,413 | 312, 716, 337 |
| Acknowledgements, over the whole run | 2,191, 2,949, 2,293 | 629, 1,013, 829 |

In both, the p99 was 174 in the last second without the site. The longest stall of a lane that did not move was 764 to 1,110 ms without, and 825 to 1,154 with. So the goals for a stall and for being normal in 10 s are still missed.

## A step from no load

These are the worst member's p99 in the first second, on three seeds of the scaled case.

| | ms |
|---|---|
| Before | 457, 440, 449 |
| The first two rows above | 405, 408, 418 |
| Grants follow arrivals | 364, 349, 377 |
| The window does not close on bytes that are too new to have been executed | 332, 286, 398 |

The rest of the 1.4 s was probably TCP's own: far connections took 2 s to reach their rate, and stopped near 45 MB/s. These single runs at full size had the grants above. The run with the default settings failed, so their gain and the buffers' cannot be told apart.

| Kernel's settings | First second | p50 / p99 |
|---|---|---|
| BBR, with wide buffers | 384 | 132 / 195 |
| CUBIC, with wide buffers and no slow start after a pause | 189 | 114 / 160 |

So sockets ask for CUBIC, which a kernel may refuse to all but root. The Debian package installs the other settings. A socket cannot: a buffer that it sets stops growing, and is cut to `wmem_max`. The chart leaves them to the operator, since Kubernetes refuses a pod with the setting for slow starts by default.

With those settings and only the first three rows of the first table, a site's return at full size still kept the others 2.2 s late. One member's producers had crowded onto one relay, and guests had come. The cluster carried 520,000 events/s at most, so the backlog needed about 17 s, and the goal of 10 was out of reach.

## Power loss on links that carry twice the load

These are seconds until all is normal after an outage of 5 s. No lane was lost. The last row also has others' work on brokers that trail.

| | `PowerLoss` | The same at a quarter of the size |
|---|---|---|
| Before | 13.0 | 18.0, 19.1 |
| The first three rows | 14.4 | 20.6 |
| All | 9.1, 8.9, and 9.8 on a later build | 15.0, 14.7 |

## What failed

| Option | Result |
|---|---|
| A stream's grant is what has arrived, and a fixed time of its rate | 831 in the scaled case, and no quicker after a power loss |
| A member that alone is late gets a shorter queue, or needs reports | 519 to 1,508 and 518 to 1,150, against 518 to 1,150 |
| Those two, and bundles of half the size | 490 to 715. One better seed did not seem worth twice the bundles |
| A broker that is behind starts with 16 pulls, or waits longer for a peer that owes many | 623 and 694 for the first, and 1,353 and 711 for both, against 606 and 666 |
| Hold a member to its usual rate while others' delay rises | Not built. With a third spare, 12 s of that site's load takes 15 s to drain at best, and any member that can add delay could slow it further |

I also blamed relays that held their own producers until the connections timed out. That was my test, which had left one relay on the wrong side of the cut.

## What is left

A backlog still fills the links, which share by connection and not by member. So the others' p99 is two to four times the usual while it drains. A broker that comes back asks several peers for each bundle in its first second.
