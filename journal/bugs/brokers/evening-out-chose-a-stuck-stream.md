# Stores stayed uneven while one relay could not move

**How it showed.** `TestARelayThatCannotReachItsStoreIsGivenAnother` began to fail after unrelated changes of timing. One store had three streams, and the other had one.

**Cause.** The voter makes the one move that evens out most. That stream's relay could not reach the other store, so it was placed back after 2.5 s, and was the best move again a second later. Another stream moved only when noise made it the heaviest, which took over 20 s.

**Fix.** A stream whose relay did not go is passed over for 10 s, unless its store is slow. The test is unchanged.

**Cost.** Uneven load, and never an answer.

**Found by** a model that was running the tests of placing.
