# An expired broker stayed ready, and nothing warned of a store's or relay's certificate

**How it showed.** A broker that no client would talk to answered `/ready` with 200. `doctor` and `status` passed a store and a relay whose certificates ended in seconds.

**Cause.** Connections that were made under an earlier certificate last, so the broker went on voting. Only a broker's certificate was in a status.

**Fix.** No server is ready if others would refuse its certificate, and a broker whose certificate has expired is not sound. A store tells its broker when its own ends. `status` and `doctor` read a relay's from the handshake, even if the relay then turns them away for their role.

**Tests.** `TestABrokerWhoseCertificateHasExpiredIsNeitherReadyNorCounted` and a case of `TestEveryAccountOfHealthIsTheSameAndTrue` failed before. `health.txtar` has the relay's.

**An attempt that failed.** With only the probe mended, the other members' metrics still counted that broker, since their old connections to it lasted too.

**Cost.** None.

**Found by** an independent tester of the operator's tools (a model), on real processes.
