# New events to their owners are free; the rest is shared

## The problem

A member may read a topic as often as it likes, and each reader can take all that a broker can send. Honest workers'
latency has to survive that.

## Options

1. **No limit but the order of the loop.** Shares then follow connections. On the simulated host, which has no bandwidth
   limit, a member replaying on ten connections got 7,569 MiB in a second, and a member with one got 755 MiB.
2. **Even shares of a fixed budget for all traffic.** Not built. Set high, two members fill the link. Set low, it throttles
   an honest member that happens to own most lanes.
3. **Find the capacity from queues.** Not built. A hostile consumer can fake a queue by not reading, and a real one
   first builds up in the kernel, where the broker does not see it.
4. **Two classes.** What is appended after a subscription began, sent to the lane's owner on its newest connection, is
   bounded by the append rate, so it needs no limit. All else shares what is left of a stated capacity. In the same test,
   with 96 MiB/s to share, both members got 46 MiB, and an owner at the flooding member never waited more than the test's
   5 ms step. Chosen.

"After the subscription began" matters. Otherwise an owner could open its own lane at an old offset again and again, for
nothing.

The weakness is the stated capacity: on a machine that sends much less than `send_bytes`, readers can still crowd out
workers until the operator lowers it.
