# A relay waits for earlier results

## The problem

A relay answers a bundle's producers once f+1 brokers agree on its results. When a later bundle got there first, the relay took the earlier
one's results for lost, and closed its producers' connections so that they would send again. That assumed that every broker sends results in order and leaves none out.

Two liars of seven can leave out every other bundle. With the nearest honest broker they prove bundle 1 while bundle 0 has one witness. In a test with the
other honest brokers 3 ms farther away, a producer got 1 result of 100 before it was dropped. A dropped producer also blames its relay, so the liars could drive
producers from every honest relay.

## What I chose

A proven bundle now waits for those before it. The relay gives one up only when 2f+1 brokers say that they have executed it, a rule that already existed: by then
f+1 honest ones have sent its results, if they ever will. The price is up to one tick of 50 ms when results really were missed. A relay that hears from fewer than
2f+1 brokers, and has missed a result, now stalls, and its producers leave it.

The simulator had no liar that changed results for relays. With a broker that leaves them out, 11 of 12 seeds failed under the old rule, and none of 839 under the new.

## Padding

While it waited for witnesses, the relay kept each broker's whole claim. A liar's 20 padded results, or padded roots, held 20 MiB during a stall, and the window
has room for 128 of 16 MiB. It now keeps a root of bounded size and one hash. The results are taken from the claim that completes the f+1, which matches an honest one.

## Left as it is

A member's share of requests is for each block. By the measured 2 ms a share, two members could outrun execution at over 250 blocks a second. I did not reproduce that.
A budget by elapsed time would close it, but it would be a rule of validity that locks honest members out whenever elapsed time stands still.
