# Honest brokers were proved to be liars

**How it showed.** While an own group replayed two topics, `status` showed one or two of four honest brokers as `LIED`, and `verify` accepted the proof.

**Cause.** [A replay mixed the topics](../groups/replay-mixes-topics.md), and its brokers signed the result. If f+1 did so, they were the witnesses, and the accused was a broker that had signed only the truth.

**Fix.** No broker signs such a head now. But the old signatures exist, and the evidence is sound: those keys did sign a false history. Whoever kept some can also join them to f liars', and accuse any other broker.

| Way to clear it | Verdict |
|---|---|
| Void evidence that fits the pattern | A liar can sign the pattern, and so would clear itself |
| Void all false heads from before the eighth rules | It pardons every real liar of that time |
| A vote to dismiss one piece | The kept signatures would make another |
| Replace the keys that signed | Chosen. It exists, takes a quorum, and ends all that those signatures can show |

So operators need only to know whose keys. `prove lie` asks for the true running hash of each other topic, at the lane and offset that the evidence names, and names the signers whose hash is one of those. It lists the topics that it could not compare. A match does not show that the signer is honest, and the note does not say so.

On four real brokers of the seventh release, the fault had `b1` accused. After a rolling restart on this build, `prove lie` named `b0` and `b3`. Once `b0` had new keys, `status` was clean, and `verify` refused the saved proof.

**Cost.** Replacing keys also means issuing that member's certificates again. Once retention has removed the other topic's event, the evidence can no longer be recognised, though new keys still clear it.

**Test.** `TestEvidenceOfMixedTopicsIsToldFromOtherLiesAndOnlyAVoteClearsIt`.

**Found by** a model that tested groups of several topics.

**A second look.** A model that wrote none of this had a real liar sign 32 zero bytes, and `prove lie` called that the true history of an empty topic. Brokers answer for the nearest offset that a lane has, and the comparison had not looked at which. It now does, as a case of the same test shows. A cluster that was founded under the eighth rules is given no such excuse at all.
