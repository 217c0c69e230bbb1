# Near a link's limit, nothing may be sent twice

## The problem

Every broker must take in every byte: 436 MB/s at 400,000 events/s. The probe had measured 790 MB/s into such machines. On the days of these
runs the same probe got 390 to 660 MB/s, and in a bad hour 250 to 420. So full load is 80 to 100% of a broker's link, and whatever the cluster
wastes after a hiccup, it never earns back. Counters showed where the waste was:

| Waste | Seen | Cause |
|---|---|---|
| Pulls | Up to 670 a second on a slow broker; a quarter of another's hashing | An ordered bundle was pulled after 10 ms, though it was only queued behind others on the same full link. It then arrived twice |
| Relay changes | 13 to 33 a second from each machine of producers | A batch over 100 ms old counted against its relay, though results kept coming. Each change resent all in flight |
| Uneven relays | One relay with twice another's load | Producers picked at random, and the lab gave every member two relays whatever its traffic |

## What was done

- A broker pulls after 10 ms only while at most f members' bundles are late. Then a relay or its link is the likely cause, and a hostile relay
  must not be able to hold up execution. With more, it waits for as long as the relay keeps sending. I first tried a fixed 250 ms there: a
  broker that fell further behind than that pulled everything again (505 pulls a second, 2.4 s behind).
- A producer counts only *silence* against a relay, for twice as long as its batches have been taking.
- Producers take a member's relays in turn, and the lab deals relays by traffic.

Before: 293,000 to 358,000 events/s delivered of 400,000, with latency in seconds. After, on other machines whose links took 530 to 660 MB/s:
all 400,000, at 56 / 136 ms. The two changed together with the machines, so I cannot split the gain. With 900,000/s offered, 469,000 were
delivered, and no worker expired.

## Pulls that race a relay

One collapse remained. A full link does not slow all relays alike: one or two fall behind, which looks like a bad relay, so their bundles are pulled after
10 ms and then arrive again. In one run four brokers took in 480 to 490 MB/s for a load of 436, stayed a second behind, and left the other three to feed
every worker (p99 2.7 s).

- **A budget for pulls** would let a hostile relay hold up two honest brokers once it was spent. Rejected on paper.
- **Telling the relay to skip** cannot recall what is already in its socket, which is up to 4 MB, or 130 ms of its stream.
- **Closing the connection** drops that too, and the relay already knows how to start again from the first missing bundle. Chosen, after 512 KiB of
  repeats in a row. It is three lines.

## A refill that makes the next gap

In runs of 3 minutes on machines that had become slower, one broker installed 7 checkpoints in a run, and 12 when it was one of only five honest ones. Each time it
went live, began to fill in history at 96 MiB/s on a link with less than that to spare, and was 2 s behind again within 4 to 10 s. It took in 539 MB/s for a load of 436,
and served almost nobody. Its disk filled too, since bundles that a checkpoint skipped are kept until no gap may want them. Runs of 15 s had never shown this.

The refill now drops to 8 MiB/s while new events are late at that broker. It does not stop, because a hostile relay can make them late.

| p99 of three runs of 3 minutes at 400,000/s, ms | Healthy | One dead and one lying broker |
|---|---|---|
| Before | 717, 1,096, 136 | 379, fell behind, 10,076 |
| After | 120, 584, 95 | 1,055, 155, 164 |

I also swapped the three slowest machines between the two, so again I cannot split the gain. Brokers still installed up to 5 checkpoints in a run.

## A wrong guess

When a later run collapsed again I blamed my newest change, a floor under the garbage collector. The earlier binary, run straight after on the
same machines, collapsed in the same way (p50 1,884 against 1,905 ms), and so did the probe. Since then every figure has the probe beside it.
