# A limited certificate could not open what its topic was sent before it had a key

**How it showed.** A topic has a key of its own only once its member has published one. Earlier events went under the member's key. A limited worker's lanes waited at them, and plain `consume` passed them with a note, and exited with 0.

**Cause.** The only way to open them was the member's key, which opens all its topics.

**Fix.** `cert issue`, `cert sign` and `cert reading-keys` read those events with the member's key, and put a *grant* for each envelope in the holder's key file. A grant is the envelope's secret, which opens one producer session's events in one topic. The holder makes the envelope again from it, so all readers still get the same. Plain `consume` now fails at an event that was for its member and that it cannot open.

**Not chosen.** Publishing a key when a topic is made needs every reader's CA at that moment, though only a quorum vote. It would do nothing for the events that exist.

**Tests.** The scripts `limited-private-reader`, `topic-keys` and `archive-topic-keys`, which used to require that such events are passed.

**Cost.** Those commands read the kept events from before the topic had a key, at each run. A key file grows by 44 bytes for each envelope, and past 200,000 the command fails. `consume` also stops at an event whose key the member has lost, and must then start later or use `--json`.

**Found by** the model that wrote the keys for topics.
