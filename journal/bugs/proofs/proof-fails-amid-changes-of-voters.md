# A fresh proof did not verify while voters were changing

This is open, and has no marked test.

**How it showed.** In one run of the audit's `voters` mode, with seed 9, a proof of an event was refused as not signed by three brokers. Evidence against a liar was refused too, since the voters had changed. Nothing false was accepted, and the same mode had held an hour before.

**The cause** is not traced. The audit verifies with a cluster file that is rewritten at each change, so the file and the proof may have been of different voters. That is a guess, and the product may be at fault.

**Found by** an independent checker of the promises (a model).
