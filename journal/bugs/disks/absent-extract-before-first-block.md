# A broker that lacked an extract panicked if it could not execute a block

**How it showed.** A broker with an absent extract was started before its store and its peers. It panicked with a nil pointer as soon as it had sought the extract in vain.

**Cause.** To list the extract's events for a vote, the folder needs the topic's lanes. It learns the configuration only from an executed block, and the first one was waiting for the store.

**Fix.** A folder lists no extract before its first block. Until then it does not know what is voted lost, either. The fault was never released.

**Test.** `TestABrokerThatLacksAnExtractStartsBeforeItsStoreAndItsPeers` failed before the fix.

**Found by** a model that did not write the code, by reading.
