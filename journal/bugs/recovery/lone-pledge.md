# A broker that alone took a plan needs another

This is part of row R7 of the list of known faults. It is open, since its fix broke a promise and was undone.

**How it showed.** One broker took a recovery plan, and the others went on without it. It takes another plan, with a quorum's signatures, to free it. That loses nothing.

**Cause.** A seal must be final, and a broker cannot know who has its seal.

**The attempt that failed.** A broker showed its seal to nobody until f others had taken the plan too. If it had shown it to nobody after 30 s, and the others still voted, it withdrew and rejoined. No fork came of that. But the manual promises that a broker which has taken a plan never votes in the old era, and an admin acts on each broker's answer to `recover apply`. An independent checker of the promises (a model) found that the sentence had been weakened to fit.

**Not chosen.** The broker could hand its plan to the others, so that all open the era. They refuse a plan once they have executed a later request, since a hostile admin could otherwise stop a running cluster with an old one.

**Tests.** `TestABrokerThatAloneTookAPlanNeverVotesInTheOldEra` fails with the attempt. `TestBrokersThatAloneTookAPlanVoteAgainUnaided` is marked.

**Found by** the model that wrote eras.

An independent tester of operators' tools (a model) also found that the attempt never freed a broker whose peers had trimmed its next blocks. That went with it.
