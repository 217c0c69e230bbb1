# Revoking and retiring left keys that still worked

**How it showed.** In three ways.

- `cert revoke` left the holder's reading keys in force, if the file that it was given lacked the reader's role. Another certificate of the same key had had it.
- Revoking by serial number left the key's other certificates valid, if another tool had made the number.
- A folder with an old cluster file renewed a retired CA's certificates, until that CA's key was destroyed.

**Cause.** Each command went by the one file or number that it was given, though the member's folder knew more.

**Fix.** `cert revoke` goes by the folder's record of what the key was given, and finds a number's key there. `cert renew` heeds `cluster.toml.newest`.

**What no command can know.** A number from another tool whose certificate is not in the folder says nothing of a key, and the command says so. A folder that no client uses learns of a retirement only from an export.

**Still open.** A holder whose certificate has expired can open later events from a broker's disk, until it is revoked. Only the member's CA can replace a reading key, and nothing runs when a certificate expires. `TestAnExpiredHoldersReadingKeyOpensNoLaterEvent` is marked. A certificate can be issued offline, so no writer knows when it expires. Keys for each period of time would close later ones to it, if the member published them ahead for as long as its CA stays offline. That was not built. In a smaller attempt, the planning of reading keys counted an expired holder as revoked. The marked test still failed, since nobody runs a command with the CA at the expiry, so that was dropped. `doctor` now fails for each such holder in the member's folder, as the script `ended-certificates` shows.

**Tests.** The scripts `key-commands` and `requests`.

**Cost.** None.

**Found by** the models that reviewed the third release, and the first part by an independent tester of clients (a model).
