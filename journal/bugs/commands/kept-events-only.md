# Two commands did not say that they had seen only the kept events

**How it showed.** `trace --key` took a key's only kept event, though an archive had another. `consume --offset -5` gave two events where no broker read the topic's archive.

**What was done.** Each now says so on standard error, and still succeeds. `until-in-archive.txtar` checks the first, and the second has no test. Both answers are true of what the brokers serve, as they are for a topic with no archive.

Refusing was rejected on paper. It would end `--key` for every archived topic that is too long to search, and `--offset -N` for every topic with one quiet lane whose archives are only read offline.

**Found by** an independent tester of reads (a model), on real processes.
