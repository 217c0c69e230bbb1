# A late store gets its copy from the relay, and once

## The problem

On 268 machines the wall is the stores' links, in and out together. At 750,000 events/s each store sent 9 MB/s of pulled bundles to other members, and 14 beside two liars, where the floor is none. A pulled byte crosses two stores' links and a relay's copy only one, and relays' links have room. The sockets' counters showed two kinds of waste, in percent of the load.

| A member beside liars, at the wall | From relays | Pulled | What happened |
|---|---|---|---|
| Most honest ones | 85 to 101 | 10 to 21 | They pulled what was still queued in a relay's socket, and got both |
| The one that trailed | 37 to 67 | 19 to 76 | Its grants fell, a relay queued no more for it than it granted, and so skipped the rest |

Framing is not worth working on: stores took in 1,065 bytes for each event of 1,024. Nor is what producers send again when they move. Relays sent on 0.04% more events than were acknowledged at the wall, and 0.4% more on the worst day, with its 18,000 moves.

## The design

- **A relay keeps at most 1 MiB unsent in a broker's socket.** The rest waits in the relay, which also keeps executed bundles for up to 2 s and 64 MiB. A broker that has had no room for 400 ms skips what is executed, as a frozen one did before.
- **A broker that has pulled a bundle tells the relay to skip it,** and half of the ordered ones after it. To skip only what was pulled would leave the link as late as it was, and every bundle would still come twice.
- **A stream that moves to another store takes its backlog along.** The bundles that were awaited from the old connection are awaited from the new one, and a store that is slow but answers is waited for like any other.
- **While all of a member's stores are [crowded](even-stores.md), relays get 500 ms.** Only the member's own machines say so. Slow pulls could already raise the wait that far, but a quick pull through an idle store ended it.

A hostile broker can have the relay hold 64 MiB. It cannot have more sent again than the stream's grant, as before. A hostile relay can be 500 ms late at a member whose links are full, where it could be four times as late as a pull takes, up to the same bound. Older relays ignore the new field, and older brokers do not send it.

## What it gained

`BenchmarkCopiesIntoFullStores` has a 64th of the bytes, two liars, and two honest members on narrower links. These are three seeds.

| Build | Events handled a second | Pulled, % of the need |
|---|---|---|
| Before | 1,063, 1,106, 1,108 | 10.4, 9.4, 10.2 |
| **As built** | 1,129, 1,109, 1,169 | 3.2, 5.4, 1.7 |
| With a probe (below) | 1,147, 1,127, 1,144 | 2.6, 1.7, 3.8 |
| With that, and no skipping on the broker's word | 1,152, 1,116, 1,073 | 2.2, 4.1, 6.5 |
| With that, and no executed bundles kept | 1,173, 1,162, 1,193 | 3.0, 4.5, 3.6 |
| With that, and 1 s for crowded stores | 1,122, 1,113, 1,111 | 0.4, 0.3, 0.3 |

So the gain is about 4%, and here the wait for crowded stores brings nearly all of it. Without that wait, and before the stores were evened out, the rest handled 1,079, 1,006 and 1,065 against 1,076, 1,044 and 1,052.

**Keeping executed bundles loses 3% in that case, and was kept anyway.** There 1 MiB stands for 100 ms of a stream, and at full size for 36, so a relay that kept nothing would skip far more. In `TestAMemberWhoseLinksAreFullCatchesUpFromRelays`, at the product's own sizes, the member pulled 39% of its bundles before and none now. No run on real machines has compared the two.

On 268 machines, a build with the probe and without the wait for crowded stores pulled 3.9 MB/s a store at 800,000 events/s, and 5.5 to 6.9 beside liars. It had other changes too, and other hosts.

Nothing changes while sockets have room, but that a relay asks the kernel once for each MiB that it sends. At 2,000 events/s with stores, on three starved cores, relays took 69, 90 and 83 µs an event, against 72, 86 and 89 in turn. It was not measured with tiny events.

When a lost site comes back to full links, as in `TestASitesReturnKeepsNoOtherMemberASecondLate`, the others' worst second had a p99 of 1,035, 698, 749 and 568 ms on four seeds, against 801, 953, 1,213 and 1,049 without these changes. So that goal of a second is met by most seeds and not all, before and after. The test's own seed is the first. It failed when this landed, and a later change in the choice of sources took it to 989.

## What lost

| Option | Result |
|---|---|
| Once the news of slow pulls is a second old, one pull probes, in place of all the late bundles (`d24e15e0`) | Before crowded stores waited, it cut pulls from 1.6 to 1.1%, and from 6.2 to 4.6% beside liars. Afterwards it gained nothing |
| The broker tells the relay to skip at half its patience, before it pulls (`82d1f2a4`) | 1,032, 1,107, 1,088 and 1,249 events/s in four cases, against 1,049, 1,114, 1,080 and 1,261 |
| Producers overflow from a full relay to another member's that invites them (`27cd8578`) | With only relays' links limited, and four relays for each of seven uneven members, it carried all of an offer of 85% of those links, where 70% got through before. It took about 30 moves a second, and failed four tests by moving producers while the whole cluster was full. It was not finished, since relays' links turned out not to be the wall |
| Relays send fewer than seven copies, and stores forward the rest (on paper) | It moves bytes from the links that have room to those that have none |

## What is left

A member's relays carry very uneven loads, from none to twice an even share, since those on slow hosts [hand producers over](choosing-relays.md). One stream can then be half of what a store takes in. In the first second of a load, a relay on such a host sent only 9,400 of its 15,000 events, and it had given its producers away only after five seconds. I changed neither, since quicker hand-overs have herded before.

## What I got wrong

- I took the simulator's first case for the real one. It pulled only 2%, so no change showed. A case needs members whose links differ, and liars.
- I expected pulls that win to be the waste. With no liar, 88% of pulled bytes came after the relay's own copy.
