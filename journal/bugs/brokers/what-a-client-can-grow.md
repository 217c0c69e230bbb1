# One client filled every broker's memory, or slowed its execution

**Found by** a tester, a model that did not write the code, for the first three rows. The rest came of a walk through every field that a client sends, by the model that fixed those.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Each broker's heap grew by 1,027 MiB in 30 s, with 37 connections open. It now grows by 5 MiB | A closed feed stayed in its member's queues for room and for its share | It leaves them | `TestAClosedFeedLeavesItsMembersQueues` |
| A feed kept 550 KiB, and counted as 64 | Nothing bounded a hello's `more_topics` | A hello with more than its topics ends the connection | `TestAHelloWithMoreThanItsTopicsEndsItsConnection` |
| Another member's median append took 71 ms, and not 10 | Execution unpacked all of a renewal's `awaited_topics`, even after refusing it | It reads the list only after a renewal, and only if some topic waits. The results are the same. Version 8 of the rules refuses one of over 16 KiB | `TestAPaddedRequestCostsExecutionLittleAndLeavesNothingBehind` |
| A writer's request of 256 KiB took 4 MiB to execute, and a pause sorted any number of lanes | Both were decoded whole | The same bound, and a pause sorts nothing | The same |
| A closed connection kept 52 KiB, outside [its member's holding](../../decisions/one-holding.md). With 16,384 waiting requests, that is 830 MiB | A request that awaits its result points to its connection | A connection frees its TLS buffers as it closes | `TestAClosedConnectionKeepsLittleMemory` |
| By reading, a waiting request could take four times what the pool counted | Lists of numbers were counted by their bytes on the wire | They count as they are decoded | None |

`TestEveryFieldThatAClientCanGrowHasAStatedBound` lists the bound of every field of bytes, string or list that a server decodes from a client, and fails for a new one.

**Cost.** A renewal that names topics looks at each of the cluster's once.

**What remains.** Under version 7, a long writer's request is still decoded, since its weight goes by what it holds. A hostile broker's statement of silence can list 500,000 workers. Both only slow execution, as [other costly requests](../groups/descriptions-outrun-execution.md) do. A member's own archiver can have 1,024 calls of 64 KiB wait at that member's servers, outside the holding.
