# A worker that reached only some brokers kept its lanes and did no work

**How it showed.** Three workers of one member shared 12 lanes, and one lost its links to three of seven brokers. Its four lanes stood still until the links were back. With two brokers down, one lost link was enough.

**Cause.** A call needs a lease from 2f+1 brokers, and a session ends only when 2f+1 brokers do not hear it. A worker between the two had neither. The rules against stalling give a lane only to another member. It was the same for a worker that was heard but could not hear, or that reached the voters but not their stores.

**Fix.** Each heartbeat says whether the worker is *stranded*: it lacks replies from 2f+1 brokers, sources that deliver, or the connections for a commit. After one and a half timeouts of that, a broker takes its heartbeats for silence, and the session ends in the usual way. The broker still echoes them, without the promise that an answer is, so a worker whose links come back in time keeps its lanes. Execution is unchanged.

A broker counts that time only while it decides blocks and is past an outage's backlog, while its member has a store in service if it lists any, and while another worker of the group says that it can work. So an outage costs no lane, and neither does a fault that all workers share. A worker that reaches every honest broker is never stranded, whatever f others do.

A worker whose session ended by silence joins again only once it has connections to 2f+1 brokers and f+1 sources. If the new session is stranded all the same, as beside liars that take connections and answer nothing, it stays away for two timeouts, and twice as long each time, up to a minute.

**Rejected on paper.** The worker could stop its heartbeats by itself, once f+1 brokers show that blocks are being decided. But beside two dead brokers, one that reaches only one or two never sees that, and is still called silent by too few. Nor can it know whether another worker would do better.

**Tests.** Those of `internal/client/worker/stranded_test.go`. `TestAReleaseThatIsNeverOrderedIsNoOrderlyHandoff` lost its requests by closing the client, which now strands the worker, so it drops them on open connections.

**Cost.** Such a worker's lanes wait for three to four timeouts. The brokers that hear it, the worker itself and one other worker of the group must have this release. A worker that liars keep stranded holds up its share of the lanes at each try, and may wait a minute after its links are mended. With more than f faults, as when two liars answer no heartbeat and a third broker is down, a hostile worker that claims to be well can have the others' sessions ended. They could do no work then anyway.

**Found by** a tester, a model that did not write the code, on real processes.

## It stayed away after its link was mended

The rest now ends as soon as the worker has connections to all brokers, having lacked one. Liars cannot bring that about while an honest broker is out of reach. See `TestAWorkerThatLiarsKeptStrandedWorksSoonAfterItsLinkIsMended`. While some other broker stays down, the whole rest still applies. With two liars that is more than f faults.
