# A leaked key still counted after it was replaced

**How it showed.** It was found by reading, and each part was then given a test.

| Part | Cause | Fix |
|---|---|---|
| One leaked, replaced broker key and f liars forged a proof that passed with only a note | `verify` tried the keys of every time | Only present broker keys count. An earlier CA may still stand behind a worker's request, but not behind a disclosure |
| The same keys could mislead a client with an old cluster file, at each start | The client forgot the changes that it had followed | It keeps them beside its cluster file, in `cluster.toml.newest` |
| Revoking by serial number left the key's other certificates | A number said nothing of the key | A new certificate's number ends in bytes of its key, which is what revoking a key lists |

None of this needs a vote.

**Tests.** `TestAProofHoldsOnlyUnderPresentBrokerKeys`, which used to require that a proof under replaced keys passes, `TestAClientNeverAgainTrustsAKeyThatItSawReplaced`, and the script `key-commands`. No test covers the disclosure.

**Cost.** An honest proof of an event stops holding once fewer than f+1 of its signers keep their keys, and evidence of a lie once any of its signers changes. `Close` can wait a second, once after each change of keys.

**What no fix can change.** A client that has never seen the change cannot know of it. Whoever has f+1 of the keys in its file, and cuts it off from the rest, can send exactly what an unchanged cluster with only f+1 brokers up would send, and reads are promised to go on in such a cluster. Asking more brokers would break that promise, and fail in turn once more of the old keys had leaked. A client that keeps nothing is in that position at each start.

**What is left.** A client that cannot write beside its file logs a warning, and one from `DialWith` keeps no files. Certificates that an earlier release or another tool first issued must be revoked by file to end the whole key.

**A second try** found [three faults around the kept copy](bug-kept-keys.md). It also made a retired CA count as a change that clients keep and `verify` names, which no test covers.

`unseen-change-of-keys.txtar` shows the client that has never seen the change, and is marked as a known bug.

**Found by** the models that reviewed the third release.
