# Two commands took the kept events for all

**How it showed.** `trace --key` took a key's only kept event, though an archive had another. `consume --offset -5` gave two events where no broker read the topic's archive, and `group create` made a group at that start. All succeeded.

**Cause.** A search by key began at the kept start. And "no broker has an archive" gave the same answer as "the archives begin here", so `--offset` could not tell a short lane from a hidden one.

**Fix.** A client can ask for the exact start of the archives. A broker answers only if its archive goes back as far as any listed one must, by the test that `archive verify` makes. `--key` searches from there. Without that answer, both commands go on only if the brokers serve all that they need of the lanes concerned, and otherwise fail and name the flag that reads less.

**What did not work.** A note on standard error was tried first. Scripts do not read those.

**Tests.** The script `archive-unserved` fails without the fix. `until-in-archive` and `archive-served` had required the note, and now require the archived events.

**Cost.** On an archived topic, `--key` alone reads the key's lanes from the archive's start, so a long one needs `--since`. Where archives are only read offline, it needs that always, and `--offset -N` fails for a lane that keeps fewer than N. Brokers of the fifth release answer for their own archive, even if it is a shorter one.

**Two bugs that this caused.** An independent tester of the fix (a model) found both. The client did not ask while no listed archive had claimed anything, so it hid an archive that had just been listed again. It now always asks, which `until-in-archive` shows. And a search failed if `archive_age` passed its start meanwhile. It now begins again, which only that tester's run shows.

**Found by** an independent tester of reads (a model), on real processes.
