# Outages and recoveries stop more Kafka clients than they need to

An independent reviewer of the journal (a model) found it. All three parts were reproduced, and are open. No fix was built.

**Readers get no stored events in an outage.** A fetch's answer must have the lane's end, which takes a quorum. With an old end or none, a program that compares its position with it would stop early. `TestAReaderGetsStoredEventsInAnOutage` is marked.

**Behind a proxy that passes no reset on, kills fail franz-go's first records.** [The cause](franz-first-read.md) is that client's reading of an orderly end, which a killed gateway cannot prevent. `TestNewFranzProducerBehindAProxyLosesNoRecordToGatewaysThatAreKilled` is marked.

**Every recovery stops all Kafka clients.** A gateway keeps no files, so it [cannot know](../../decisions/kafka-callers.md#recoveries) what they had seen. `TestARecoveryThatLostNothingStopsNoKafkaClient` is marked.

## An argument that no fix can exist

**The recovery.** In one history nothing happens after the backup. In the other, a client has a record acknowledged through another gateway, which is then lost with all the brokers' disks. The recovered cluster, this gateway and the client's next request are the same in both. Serving it hides a loss in the second, and waiting shows nothing, so it is refused in both. Only the operator knows more, and `--after-recovery` is how they say so.

**The proxy.** While no gateway runs, such a proxy itself accepts the connection and ends it in order, which is all that franz-go needs to fail its records. No gateway has a part in that.

No such claim is made for reads in an outage. Events could be served with an end of -1, but a program that reads until its offset reaches the end would then stop early, in silence, which is worse than the wait.

An independent reviewer (a model) broke this for the proxy and for some recoveries: on paper, a plan that hears enough intact disks can prove that nothing was lost and record that for gateways, and a parent process could hold the port and its sockets while a gateway restarts. So it is open. An independent reviewer (a model) tried a gateway's own files and clients' sequences for a recovery from backups alone, and found no fix.

## An attempt for recoveries that keep all

From the seventh rules, an era's opening says whether its plan could have lost a block. A gateway was changed to go on through any that could not, and the change was dropped for two reasons. An opening names its ancestors without their terms, so at the next upgrade or recovery the gateway would no longer know that one to be harmless, and would stop every client then, long after and with no warning. And no plan is made unless a broker must rejoin, while one of four keeps all only if at most one must, which needs no recovery. A fix needs that fact in each ancestor's record, which is a change of format.
