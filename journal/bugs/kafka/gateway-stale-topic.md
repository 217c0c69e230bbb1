# The gateway kept a topic that a recovery gave up

**How it showed.** A topic was lost in a recovery, and made again with another number of lanes. A gateway that was left running split keys over two lanes and ended reads early, or panicked.

**Cause.** Its catalog never replaced or removed a topic.

**Fix.** Each topic is of one history. Once any of the gateway's clients has heard of a recovery, requests wait until the catalog has been described again, and all that was cached of each topic goes with it. Lanes' ranges of another history are never used.

**Test.** `TestTheGatewayKeepsNoTopicThatARecoveryGaveUp`.

**Cost.** Requests wait for one ordered read after a recovery.

## A batch that was on its way

**How it showed.** A gateway was frozen through the recovery, with a produce request waiting. It checked the keys against the lost topic's two lanes, and opened a session in the new history, where the topic had four. Of 20 keys, 6 ended up in two lanes.

**Fix.** A batch carries the number of lanes that it was checked for. Once its session is open, it is refused if the topic has another number. Clients retry at that error, and their keys are then checked anew. The same run split no key.

**Test.** `TestKeysThatWereCheckedForALostTopicDoNotReachOneWithOtherLanes`.

**Found by** a tester, a model that did not write the code, on real processes. The model that fixed that found the batch on its way, by reading.
