# A replaced broker key still worked where the CA stayed

**How it showed.** After `member replace` with a new broker key and the same CA, the old key was admitted to agreement and repair. It could push the real broker off its connections, order a rejoin in its name, and take its stream.

**Cause.** A broker's certificate was judged by its CA alone, and never compared with the broker key in the configuration.

**Fix.** Both ends of a connection refuse a broker's certificate for any other key than the configured one, under every version of the rules. From the fourth rules, blocks and execution refuse it too. Before that vote, a hostile leader can still order a request that the thief hands it.

**Test.** `TestAReplacedBrokerKeyIsShutOutWhereTheCAStays`.

**A first attempt** also kept `cluster export` from hearing the replaced broker. In a simulator seed that broker was one of only f+1 that had the change after a disaster, so its operator never got the file. An export now asks such a broker on the channel that checks no server.

**Cost.** A client with an older cluster file does not hear the new broker until it has followed the change, as with a new CA. Speed was not measured.

**A second try** read the paths by which a broker's key is admitted, as a relay and at a store too, and upgraded a cluster in which 4f05465 had replaced one. It found nothing.

**Found by** the models that reviewed the third release.
