# Without a quorum, a private read took a second for each version

**How it showed.** With f+1 brokers up, 15 events that named 15 versions of the configuration took over 15 s.

**Cause.** Each question about a version gave a quorum a second before it turned to f+1 brokers.

**Fix.** Once f+1 have answered first, they are asked first for 10 s.

**Tests.** `TestABacklogOfManyVersionsWaitsOnlyOnceForAQuorum`.

**Cost.** None.

**Found by** an independent tester of clients (a model), on real processes.
