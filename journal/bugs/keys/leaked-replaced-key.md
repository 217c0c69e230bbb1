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

**An export vouched for the old keys.** With only two replaced keys in reach, `cluster export` wrote the old file again as if it were the newest. It took f+1 brokers' word, so that a new key can be exported without a quorum. That reason holds only where there is a change to show. That there is none now takes 2f+1 brokers. The script `unseen-change-of-keys` tests it. The cost is that such an export fails while more than f brokers are down, when the client's own file is all that it could have written.

**A client that could not write beside its file forgot the change.** It now keeps the copy in its user's configuration folder, under the cluster's fingerprint, and every client of that user reads it. `TestAClientThatCannotWriteBesideItsFileKeepsAChangeOfKeys` tests it.

**What no fix can change.** A client that has never seen the change cannot know of it. Take two runs. In the first no key was replaced, f+1 brokers are up, and a new client must read from them, as is promised. In the second some of those f+1 keys were replaced and have leaked, the rest are liars', and their holder cuts the client off from the other brokers. It has all the keys that spoke in the first run, so it can send the same bytes at the same times. A client acts only on its files, its clock and those bytes, so it trusts the keys in both runs or in neither. Asking k brokers only moves the argument to k leaked keys, and for k above f+1 gives up the promise. An expiry of the cluster file would bound the time, and stop the first run too. It is a [stated limit](../../../docs/guarantees.md#what-no-design-can-promise).

A client with nowhere to write, and one from `DialWith`, which touches no file, is a new client at each start, so it [asks 2f+1 brokers first](kept-keys.md#a-client-that-can-keep-nothing).

**What is left.** Certificates that an earlier release or another tool first issued must be revoked by file to end the whole key.

**A second try** found [three faults around the kept copy](kept-keys.md). It also made a retired CA count as a change that clients keep and `verify` names, which no test covers.

**Found by** the models that reviewed the third release.
