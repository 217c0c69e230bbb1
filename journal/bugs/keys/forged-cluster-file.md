# One member could forge a cluster file

**How it showed.** A member founded a cluster of its own with the same names, and there voted in the CA from a victim's public card. Given that file, the victim's client read forged payments, and its private send was acknowledged by the forger alone.

**Cause.** A process took any sound file that listed its CA. Nothing showed that the CA had ever consented to that cluster.

**Fix.** The CA of a process's own certificate must have signed the fingerprint. A founding CA has, so existing profiles are protected with no edit. A later CA names the fingerprint in its self-signed certificate. For a later CA that does not, the setting `fingerprint` pins it, and without that the file is refused. `verify` prints the fingerprint. This needs no vote.

**Tests.** `TestAClientRefusesAClusterFileThatItsMemberNeverSigned` and the script `replaced-keys`.

**Cost.** `setup init` needs `--fingerprint` when it replaces a member's keys. Clients and relays of a member that changed its CA under an earlier release need the setting once.

**What was rejected.** Pinning on first use would trust whichever file is there at the upgrade. A fingerprint in every profile is unknown when a profile is made before the founding or by `cert request`, and earlier releases refuse the setting.

**A second try** founded a cluster with 4f05465, changed one member's CA and replaced another's keys under that release, and then upgraded each broker. All four started unchanged, and so did the founding members' profiles, one of them in a read-only folder. The other two members' profiles were refused with the error that names the setting. That cannot be avoided: such a profile holds a key, a certificate and a file, and a forger can make a file that fits the first two just as the true one does.

It also found that any stray file in a data folder exempted a broker from the check, though such a folder names no cluster and takes the label of whichever file it is given. Now only a readable label exempts it. The script `replaced-keys` shows it.

**Found by** the models that reviewed the third release.
