# Rights within a member

Access lists name members, so any of a bank's applications could write all of its topics, and fence another's producer by opening that name. This was settled by argument, and checked by scripts on real processes.

## Where a limit is kept

A list of rights in the configuration could be changed without a new certificate. But it would need a vote or a second kind of revocation, and would show every bank's inner layout to the others.
A certificate needs neither, and already travels with each request and session.

An X.509 extension is the usual place, and the wrong one here: released builds do not read extensions, critical or not, so they would take a limited certificate for an unlimited one.
They do refuse an organisational unit that is no role. So a limit is a unit, which also lets OpenSSL issue one with `-subj` alone.

## What is not named

If each kind were unlimited until named, `--topics payments` would still let a producer take over any other's name and cursor, and `--groups` would leave a reader every topic. So a limited certificate has only
what it names. A group could imply its topic, but a group can be made again on another topic, and the certificate would follow it there.

## Older rules

The first plan was to refuse limits while parsing under older rules, exactly as the old build does. But a client parses its own certificate under the rules of its cluster file, which stay those of the founding
after any upgrade. So parsing always reads limits, and admission refuses them. The first rules order a request before they refuse its author, which would have made a block valid for new builds only; a limited
certificate is the one exception to that.
