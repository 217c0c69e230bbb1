# A replaced broker key still worked where the CA stayed

**How it showed.** After `member replace` with a new broker key and the same CA, the old key was admitted to agreement and repair. It could push the real broker off its connections, order a rejoin in its name, and take its stream.

**Cause.** A broker's certificate was judged by its CA alone, and never compared with the broker key in the configuration.

**Fix.** Both ends of a connection refuse a broker's certificate for any other key than the configured one, under every version of the rules. From the fourth rules, blocks and execution refuse it too. Before that vote, a hostile leader can still order a request that the thief hands it.

**Test.** `TestAReplacedBrokerKeyIsShutOutWhereTheCAStays`. `TestAnExportHasEveryChangeOnceEnoughBrokersShowTheLast` counted a broker that answered under its replaced key, and now replaces the key of one that is frozen.

**Cost.** A client with an older cluster file does not hear the new broker until it has followed the change, as with a new CA. Speed was not measured.
