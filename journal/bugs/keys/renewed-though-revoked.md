# `cert renew` reported success for a revoked certificate

**How it showed.** It exited with 0 and showed a later date, though no broker would ever take the certificate. `cert sign` did the same for a revoked key's request.

**Cause.** Neither looked at revocations, since the CA's machine need not reach the cluster.

**Fix.** Both refuse a key that the folder's notes, its cluster file or the cluster itself call revoked, and change no file. A broker's certificate is never revoked, so it asks nobody.

**Not chosen.** To refuse whenever the cluster does not answer would stop every offline CA, and the renewal of an admin's certificate before a recovery. The command then goes by the folder, and says so.

**Test.** The script `ended-certificates`.

**Cost.** Without a cluster, each takes 3 s longer. A loop that renews a whole folder now fails at the revoked files.
