# Revoking a key, when certificates are renewed offline

A revocation named one serial number, and each renewal had its own. After `cert renew` and `cert revoke`, a copy of the older certificate still appended.
So did a renewal made after the revocation. The manual told operators to revoke every unexpired certificate, which nobody can list.

| Option | Why not |
|---|---|
| Revoke keys in place of serial numbers | `cert revoke SERIAL` and `Admin.Revoke` are released, and neither the command nor the brokers can get from a number to its key |
| Make the serial number the key's | Two certificates of one CA would share a number, and those already issued would not follow the rule |
| Have `cert renew` ask the cluster | It runs where the CA's key is, which may have no network, and the older copy would still work |

What was kept has two parts. A renewal inherits the last 10 bytes of its predecessor's serial number, and a revocation matches on those. That works
from a number alone, in both directions, and also for a renewal of a certificate from the first release. Given a file, the command also revokes a number made
from the key, which covers renewals that the first release made.

My first layout shared the *first* 10 bytes. Tools such as OpenSSL can number certificates 1, 2, 3, whose first bytes are all zero, so one revocation
would have ended them all.

`cert list` has to ask the cluster, since nothing in the folder records a revocation made from another machine. It uses the broker's certificate, waits 3 s
at most, and says so if it could not tell.

Until members vote for the second rules, execution must match on the whole number, and at first so did everything else: `cert revoke` reported success while an older
certificate went on working. Who may connect is not replicated, so brokers and relays now turn the key away under both rules.
