# Slips with keys that the commands let through

| How it showed | Cause | Fix |
|---|---|---|
| `cert revoke SERIAL` shut out the member's own broker | Only a certificate's file was checked | The command asks the broker for its certificate. From the fourth rules no revocation ends a broker's key, and before them the command refuses a number while that broker is down |
| `member retire-ca` shut out a broker that was down | No answer was taken for a good one | The broker must answer |
| A retired CA's certificates could be renewed | The folder's cluster file still listed that CA | Renewal across CAs ends when `ca.key.former` is destroyed |
| `broker mark-restored` marked a missing folder | It made the folder | A missing or empty folder is refused |
| A full disk left `setup new-ca` half done | The keys were moved before the card was written | All that needs room comes first and is undone on failure. A run that was killed is resumed |

**Tests.** The scripts `key-commands`, `slip-retire-ca` and `slip-mark-restored`, and `TestAnAdminCannotRevokeItsMembersBroker`.

**Cost.** Revoking by number makes one more connection. Between the vote to retire a CA and the destruction of its key, a folder with an older cluster file can still renew its certificates.

**A second try** read these commands and ran their scripts again, and found nothing. It added the script `killed-new-ca`, which resumes from two of the states that a killed `setup new-ca` leaves.

**Found by** the models that reviewed the third release.
