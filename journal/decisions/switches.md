# Switches that are off by default

Each such switch must say in the code what it gains, why it is off, when to turn it on, and which entry covers it. A model that did not write the code went through the flags, the settings and the Go options. Some had no such comment, and others said that no entry covered them.

Those that belong to a larger design name that design's entry. This one has the rest. It was written afterwards, from the code, and no gain was measured for it. Flags that only give a value or choose what to show, such as `--lanes`, were not counted as switches.

| Switch | Gain | What would go wrong if it were the default |
|---|---|---|
| `kafka --any-lane` | Producers may use any partitioner | librdkafka's default partitioner would put a key in another lane than Java's does, and its order would be lost in silence |
| `produce --resume` | A killed run goes on exactly | One name fits one input, so a second input would be refused |
| `consume --exec` | Only what was handled is committed | It needs a command, and starts a process for each batch |
| `Span.UntilEnd` | A read ends by itself | A reader would miss later events |
| `--ssh-key` | The key is on no disk | Nothing could sign without an agent |
| `safe-to-stop --spare` | A fault during a restart stops nothing | Under seven voters, it would never say yes |
| `recover sign --dry-run` | A plan is read before it is signed | The command would not do what its name says |
| `recover export --given-up` | Events with no other copy are saved | Unproved events would pass for verified ones |
| `status --check` | Health is in the exit code | A script could not tell a problem that was reported from a failure to report |
| `--verbose`, and the lab's `--json` and `--log` | More detail, or a form for programs | People would have to search for the answer |
| The hidden flag that ties a server to its input | No orphan outlives its parent | A service, whose input is closed, would stop at once |
| `tallylab sim --fail-fast` | A failed run ends early | Other failing seeds would stay unseen |
| A scenario's `signed` and `measured` | They model signed payments, and show what a flood costs its sender | The figures would include work and waits that are not the product's |
| The tests' flags that record transcripts and rules again | No editing by hand | Any output would pass |
