# Keeping the words of refusals out of roots

Under the first rules a refusal's sentence was part of its result, and of snapshots. Mending a typo would have made brokers diverge.

| Option (on paper) | Verdict |
|---|---|
| A number and arguments for each refusal, worded by the client | About 55 places refuse, and some pass on any of the checks of a configuration. Each new message would need new rules |
| Take the words from any one broker | A liar could tell an operator to empty a folder |
| **Hash the code, and show the words that f+1 brokers gave** | Chosen for requests |
| **Hash the code, and let the producer work out the cause** | Chosen for batches, whose results come through an untrusted relay |

Five honest brokers on two builds always include three with the same words. If no f+1 agree within 250 ms of the proof, the user gets the
code alone. The price for batches is that a producer that has not yet heard of a revocation names several possible causes.
