# A plan went on above block 0 after a lost replacement of keys

**How it showed.** A member replaced its keys, the new cluster file was handed out, and all went back to earlier backups. Every plan named block 0, and every broker refused it. The manual's remedy for that refusal would have emptied the only copies.

**Cause.** The last block's votes were checked under the file's keys alone, so they failed if one was the replaced broker's.

**Fix.** If the file is ahead of what the brokers prove, votes also count under the last two configurations that they do prove. That does not hold if any broker says that it has a later change, since the plan's author may then have left its proof out to make leaked keys count.

**Test.** `TestTheLastBlockCountsThoughTheReplacementOfAVotersKeyWasLost`.

**Cost.** A hostile broker that makes such a claim has to be left out of the plan. Admins still need the same cluster file, since the replaced broker's account opens under only one.

**Found by** a tester, a model that did not write the code, on real processes.
