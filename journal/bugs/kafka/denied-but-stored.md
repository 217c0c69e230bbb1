# A stored batch was called refused once the gateway was turned away

An independent tester of clients (a model) found it. It has no row in the list of known faults.

**How it showed.** A user's certificate expired while its gateway was cut off with a batch under way. The batch was stored, but its producer got `TOPIC_AUTHORIZATION_FAILED`. It sent the payment again after a renewal, which doubled it.

**The cause.** Any denial became that code, even one whose outcome was unknown. A gateway that the brokers turn away also cannot learn whether a later batch is a retry.

**The fix.** Both now get `UNKNOWN_SERVER_ERROR`, as every batch does that may be stored. A timeout was not chosen, since its retry would only have been denied in turn.

**Test.** `TestAGatewayThatIsTurnedAwayCallsNoStoredBatchRefused` fails without the fix, and the tester's case passes.

**Cost.** A producer with an expired certificate gets a vaguer error, and the cause is only in the gateway's log.

**Still open.** If a member loses the right to write a topic between a batch and its retry, that retry is called refused. So is one after a recovery. No fix has been tried, and `TestAGatewayThatLosesATopicCallsNoStoredBatchRefused` is marked for it.
