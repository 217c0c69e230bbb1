# A plan went on above block 0 after a lost replacement of keys

**How it showed.** A member replaced its keys, the new cluster file was handed out, and all went back to earlier backups. Every plan named block 0, and every broker refused it. The manual's remedy for that refusal would have emptied the only copies.

**Cause.** The last block's votes were checked under the file's keys alone, so they failed if one was the replaced broker's.

**Fix.** Votes are checked under the last two configurations that the brokers' answers prove, whatever the file has, so admins with different files work out one statement. That does not hold if any broker says that it has a later change, since the plan's author may then have left its proof out to make leaked keys count.

No plan is offered if it would pass over a later block whose votes hold under the keys that its own broker proves. That happens after such a claim, and when one backup is of a given-up history that replaced a key. The refusal names the brokers.

**Tests.** `TestTheLastBlockCountsThoughTheReplacementOfAVotersKeyWasLost`, `TestAdminsWithAndWithoutALostReplacementSignOneStatement` and `TestNoPlanPassesOverABlockForTheKeysOfAnotherHistory`.

**Cost.** A hostile broker that makes such a claim has to be left out of the plan, and so does one with such a backup. The replaced broker's own account opens under only one of the files, so `recover sign` with the other refuses a plan that lists it.

**Found by** a tester, a model that did not write the code, on real processes.
