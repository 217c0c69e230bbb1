# Kafka consumers got events that their group may not handle

The wait of another group, below, is **closed**: [a caller works in one group of a topic](../../decisions/kafka-one-connection.md).

An independent tester of the gateway (a model) found it. An independent tester of clients (a model) showed the same of an event that the members had rejected.

**How it showed.** After a rebalance or a seek back, a consumer of a group that ends at a time got the next day's payments.

**The cause.** A fetch behind or ahead of the worker's stream is served by a plain reader, which knows nothing of the grant.

**The fix.** Every answer is cut to what the worker's own grant covers, wherever its events came from, and for as long as the client may take the lane for its own.

**Test.** `TestAConsumerGetsNothingThatItsGroupMayNotHandleFromAnyOffset` failed before, and both scripts pass.

**Cost.** A reader of the same caller waits at that offset until the consumer has let the lane go. So does that caller's consumer of another group, as a tester (a model) showed of the old code too. `TestAGroupWithAnEndHoldsUpNoOtherGroupOfItsClientID` is marked for that.

## An argument that no fix can exist

One caller has consumers in a group that ends at offset 3 and in a live one at offset 3. A fetch from 3 comes on a new connection. It is the live consumer's in one history, and in the other the ending one's, which has dialled again. Serving it gives the second an event past its end. Refusing the fetch, or the second join, stops a sound consumer for good. The gateway waits until the ending group has let the lane go, which is the first moment at which the histories differ.

An independent reviewer (a model) broke this: on paper, the gateway can itself make the histories differ, by leaving the lane out of the ending consumer's assignment while such a fetch waits, so that the groups take turns and the wait is one rebalance. So it is open.

**An attempt that changed nothing.** The gateway left a lane out of the ending consumer's assignment once that had committed its end. Its test passed without it too, so the wait lasts only until then. Taking turns before that was not built, since each turn would cost both groups a rebalance.
