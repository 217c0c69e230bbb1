# A `consume` that was cut off went on starting commands

**How it showed.** `consume --group --exec` had a payment waiting in each of 64 lanes, and was cut off from the brokers. Another worker took the lanes. The first began 60 more commands over 31 s, and 51 of them came after its successor had handled a later payment of that lane.

**Cause.** The worker checks its lease before it starts a call. The command let it start a call for every lane, and then queued the calls on a lock of its own. A call left that queue unless the worker had learnt of its lane's loss, which a worker that is cut off never does. Printing to a slow pipe used the same queue.

**Fix.** The lock is gone. The command sets `MaxCalls` to 1, so batches wait in the worker, which checks the lease when their turn comes.

**Test.** `consume-exec-cut-off.txtar`.

**Cost.** Each batch waits for one more turn of the client's loop, which was not measured. No attempt failed.

**Found by** a tester, a model that did not write the code, on real processes.
