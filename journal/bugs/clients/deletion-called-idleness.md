# A deleted topic's producer was told that it was idle

The refusal was right, and only its cause was wrong.

**How it showed.** Four brokers ran as real processes. Three `produce` commands each sent a line every few milliseconds while a quorum deleted their topic, once a private one and once a public one. Three of the six ended with "the producer's session ended after 10m0s without an append: a new producer may send the same events" and exit code 3. The others said that the topic had been deleted, with exit code 2. At 00f8e015, three of six had the wrong cause too, so [freeing a topic's place](../../decisions/forgotten-topics.md) did not bring it.

A live `consume` of the topic ends with "the certificate's roles or limits, or an access list, forbid reading that", in both releases. A producer that was frozen until the topic had been forgotten says "there is no topic 2", which is true but gives no name.

**The cause,** by reading. Only a refusal's code is proven, so `refusalError` in `internal/client/producer/refusal.go` works out the reason from the client's own configuration. The result can arrive before the new configuration does. The topic then looks alive, and the producer takes `NOT_FOUND` for an idle session. The error also matches `ErrSessionIdled`, so the gateway and an emitting worker would take it for a passing fault.

**Fix.** A deletion is final, so any configuration from after the refusal tells the two causes apart. A producer that knows of none now makes an ordered read before it ends. If that gets no answer in 5 s, it names both causes. Brokers tell a reader outside a group that its topic has been deleted, with `ErrNotFound`. A forgotten topic is called deleted too, by its id, where sends and descriptions said that there was none, and queries that the member may not read it.

A code of its own for idleness would have needed no question, but only under the newest rules.

**The same mistake elsewhere,** by reading each place where a client words a refusal:

| Refusal | Finding |
|---|---|
| A send's own check of the topic | It could say "not allowed" of a topic that was forgotten meanwhile, and now says deleted |
| A batch that is denied | It lists the causes, since such a producer may not be let in to ask. The list lacked a topic that takes only a group's results |
| A worker whose sources deny it | It joins again, and the join's refusal has the cause |
| Any request | It has the words of f+1 brokers, or none |
| The gateway | It answers such a failed batch with an error that clients retry, and the retry is judged by the configuration, which the producer's read has now brought up to date |
| An emitting worker | It opens another producer, and stops when that one's first batch is refused. The wrong cause cost it one more round |

**Tests.** `TestADeletedTopicsProducerIsNeverToldThatItWasIdle`, and the reader in the test of a deleted topic in `hostile_admin_test.go`. `TestAWorkerWhoseResultsTopicIsDeletedCommitsNothingAndSaysWhy` and `TestAKafkaProducerIsToldThatItsTopicIsGone` show the other two, but do not force the race.

With the fix, twelve of twelve such producers and four of four readers said that the topic had been deleted.

**Cost.** A producer whose session has ended learns so one request later.

**Found by** the model that checked the promises.
