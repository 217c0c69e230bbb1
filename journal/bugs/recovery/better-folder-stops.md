# A broker on a better folder stopped in a second recovery

**How it showed.** A recovery went on from an old backup, and every disk was lost again. A better backup had been found meanwhile. The second plan showed its broker the first recovery's certificate, and the broker stopped, since that era gave up its blocks.

**Cause.** A broker acted on a certificate as soon as it had one, though no folder of that era was left.

**Fix.** Such a broker votes no more and serves no blocks, but stops only once f+1 peers are in a later era. Until then it gives its account, and a plan can start from its folder. One that has begun to serve reads also stops as soon as any peer heads for the era that gave it up.

**Tests.** `TestABrokerOnABetterFolderStaysUpForASecondRecovery`.

**Cost.** A broker that was left out stays up, without voting, while the others are down.

**Found by** the model that wrote eras.
