# A broker that alone took a plan needs another

It is open, since its fix broke a promise and was undone.

**How it showed.** One broker took a recovery plan, and the others went on without it. It takes another plan, with a quorum's signatures, to free it. That loses nothing.

**Cause.** A seal must be final, and a broker cannot know who has its seal.

**The attempt that failed.** A broker showed its seal to nobody until f others had taken the plan too. If it had shown it to nobody after 30 s, and the others still voted, it withdrew and rejoined. No fork came of that. But the manual promises that a broker which has taken a plan never votes in the old era, and an admin acts on each broker's answer to `recover apply`. An independent checker of the promises (a model) found that the sentence had been weakened to fit.

**A second attempt that failed.** In a prototype, the broker kept its pledge and handed its plan to the others, so that all would open the era. The simulator held that back until they had gone on for five seconds.

| The others | Beside an honest broker | Beside a liar that hands on the plan and no seal |
|---|---|---|
| Refuse a plan once they have executed a later request, as now | It still did not vote a minute later | The cluster went on |
| Take it all the same | It voted again | The running cluster stopped |

The first frees nobody who was cut off, and the second lets one member stop a cluster, so both were dropped.

**Tests.** `TestABrokerThatAloneTookAPlanNeverVotesInTheOldEra` fails with the attempt. `TestBrokersThatAloneTookAPlanVoteAgainUnaided` is marked.

**Found by** the model that wrote eras.

An independent tester of operators' tools (a model) also found that the attempt never freed a broker whose peers had trimmed its next blocks. That went with it.
