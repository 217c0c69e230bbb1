# A consumer committed past events that only another program had fetched

This is row K3 of the list of known faults. An independent reviewer of the journal (a model) found it. An independent tester of clients (a model) found its sibling with certificates.

**How it showed.** A consumer began at offset 100 by mistake, and someone read the topic with kcat. Both had librdkafka's default client id, so the commit of 101 passed. So it did for two certificates with one subject and other alternative names.

**The cause.** A fetch counts for every consumer of its [caller](../../decisions/kafka-callers.md), and default settings gave many programs one caller.

**The fix.** A caller now includes the process that has the client's socket, and all of a certificate's names. Where the gateway cannot see the process, it refuses a consumer that has a library's default client id.

**Options that lost, on paper.** A certificate's key can change between a consumer's connections, and its fetches would then never count. Crediting each connection by itself would rebalance at every reconnection. Doubting every commit beside a connection that began further on would let one tailing reader stall a group.

**Tests.** The three of `caller_test.go` failed before, and both scripts pass.

**Cost.** Consumers on other machines must set `client.id`. A proxy on the gateway's machine that starts a process for each connection no longer suits consumers. A connection that reads costs one search of `/proc`, or one run of `lsof` on other systems.

**What is open.** Clients in one process, or unseen processes that were given one id, are still one caller. `TestAReaderInAConsumersOwnProgramWithItsClientIDLetsItSkipNothing` is marked. Its requests are those of one sound consumer that has dialled again.
