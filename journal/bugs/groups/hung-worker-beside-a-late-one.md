# In a group of one member, a hung worker kept its lanes beside a late colleague

**How it showed.** One of two workers hung, on 512 lanes. The other took 6 s to go round its own. No lane moved in 92 s.

**Cause.** Lateness counted as shared if all the member's workers were late with most lanes, and a lane went only to a colleague that was not. A worker that goes round many lanes is always late.

**Fix.** Under the eighth rules both go by whether a worker has halted: it is late with most lanes, and has advanced none of those for a stall age.

**Tests.** `TestAHungWorkerLosesItsLanesToAColleagueThatIsLateButAdvances`.

**Cost.** None was measured.

**Found by** a tester, a model that did not write the code.
