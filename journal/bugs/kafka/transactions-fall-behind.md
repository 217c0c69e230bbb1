# Programs with small transactions did not catch up amid faults (open)

**Not released.** Kafka's transactions were taken out before any release had them. Their code is in the commit "Keep the unreleased work that followed the seventh release".

**How it showed.** `tallylab audit --with transact --duration 4s --rate 300 --from 34` waited 90 s in vain for two franz-go programs to catch up, after the gateway's second restart. It ran on three cores that were also compiling and running Java's tests, through 498 faults and six outages. The run ended before its results were judged. An earlier run of that seed was stopped unfinished after 200 s.

**Cause.** It is not established. The programs commit at most 100 events at a time against 200 a second, which needs about one commit a second from each, and the gateway's log has many requests that waited over 5 s. They also aborted at each move of lanes, and once because no f+1 brokers could vouch for all of a transaction's events. `Emit` commits less in that case, but a transaction cannot be cut, so a gap in brokers' histories could fail the same one again and again.

**Test.** It has none but that seed, whose limits are unchanged. It has yet to be run on a quiet machine.
