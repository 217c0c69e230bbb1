# A broker that alone took a plan never voted again

This is part of row R7 of the list of known faults.

**How it showed.** One broker took a recovery plan, and the others went on without it. It took another plan, with a quorum's signatures, to free it.

**Cause.** A seal must be final, and a broker could not know who had its seal.

**Fix.** A broker shows its seal to nobody until f others have taken the plan too, and no era opens without that seal. If it has shown it to nobody after 30 s, and the others have decided blocks and still vote, it withdraws and rejoins.

**Tests.** `TestBrokersThatAloneTookAPlanVoteAgainUnaided`.

**Cost.** None. A broker that restarts within those 30 s cannot know whether it showed its seal, and f liars can claim to have taken the plan. Each still takes another plan.

**Found by** the model that wrote eras.
