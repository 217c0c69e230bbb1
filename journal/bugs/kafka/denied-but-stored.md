# A stored batch was called refused once the gateway was turned away

An independent tester of clients (a model) found it.

**How it showed.** A user's certificate expired while its gateway was cut off with a batch under way. The batch was stored, but its producer got `TOPIC_AUTHORIZATION_FAILED`. It sent the payment again after a renewal, which doubled it.

**The cause.** Any denial became that code, even one whose outcome was unknown. A gateway that the brokers turn away also cannot learn whether a later batch is a retry.

**The fix.** Both now get `UNKNOWN_SERVER_ERROR`, as every batch does that may be stored. A timeout was not chosen, since its retry would only have been denied in turn.

**Test.** `TestAGatewayThatIsTurnedAwayCallsNoStoredBatchRefused` fails without the fix, and the tester's case passes.

**Cost.** A producer with an expired certificate gets a vaguer error, and the cause is only in the gateway's log.

**After losing the right to write,** a retry was still called refused, since only a batch could ask for a writer's entry. The sixth rules have a request for that. A denied batch now gets its offset if it is stored, the denial if it cannot be, and otherwise `UNKNOWN_SERVER_ERROR`. `TestAGatewayThatLosesATopicCallsNoStoredBatchRefused` and `TestOnlyABatchThatIsNotStoredIsDenied` failed before. A denial costs a block. Under the fifth rules every idempotent producer gets the vaguer error, as KafkaJS does once it has stored anything.

**After a recovery,** every batch now gets `UNKNOWN_SERVER_ERROR`, since the recovery may have kept it. The tests of `recovery_test.go` had required the denial.
