# The gateway kept a topic that a recovery gave up

**How it showed.** A topic was lost in a recovery, and made again with another number of lanes. A gateway that was left running split keys over two lanes and ended reads early, or panicked.

**Cause.** Its catalog never replaced or removed a topic.

**Fix.** Each topic is of one history. Once any of the gateway's clients has heard of a recovery, requests wait until the catalog has been described again, and all that was cached of each topic goes with it. Lanes' ranges of another history are never used.

**Test.** `TestTheGatewayKeepsNoTopicThatARecoveryGaveUp`.

**Cost.** Requests wait for one ordered read after a recovery.

**Found by** a tester, a model that did not write the code, on real processes.
