# Keys held elsewhere

Every key was a file, and `cert issue` made each holder's key on the CA's machine. These choices were made by argument, and checked against a real `ssh-agent` and OpenSSL. No hardware token was at hand.

## Reaching a token

PKCS #11 needs cgo, which would end the static build. A command to run for each signature would be a protocol of our own. An SSH agent is already in front of most tokens, and for Ed25519 it signs the
message as it is, which is all that X.509 and TLS need. FIDO keys look like the obvious token and do not work: they sign a counter and a hash of the message.

The reference to an agent's key could have been a new setting. It is the content of the key file instead, because the CA's key has no settings file, and one function already turns such a file into a signer.
A client checks at load that the agent holds its key. Otherwise every handshake fails, which looks like an outage. A member's folder does not, so that `cert list` needs no token.

## Requests

`cert sign` ignores the roles in a request. Honouring them would make the signer's default the requester's choice.

## Changing a CA

The only way to a new CA was to replace all of a member's keys, which stopped its broker and all its clients at once.

The old CA could have signed the new one, with no vote. But then the old key would stay the root for ever, and every request would carry a chain. So the configuration names one former CA beside the present one.
An end date for the overlap would save the second vote, but would stop a broker on a day when nobody is looking, and clients that follow proofs have no agreed clock.

Three traps shaped the rest:

- Revocations were cleared with the CA. In an overlap that would have revived every revoked certificate, so they are kept while any issuer is.
- A certificate from a CA that is not yet voted in would stop a broker at its next start. So the folder signs with whichever CA its cluster file has in force.
- A process could check a renewal against the configuration that it has learned, and would then run well until a restart months later found its cluster file too old. It reads that file again instead, and takes up only what it could start with.
